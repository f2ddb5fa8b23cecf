#include "captures/doubts.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace cw::verify {
namespace {

constexpr Nanos kSlack = 500 * kMillisecond;  // How far from its block a packet may be placed.
constexpr size_t kLeastKept = 1 << 16;
constexpr size_t kMaxOffsets = 1024;

}  // namespace

void Doubts::begin_run(const tap::Manifest& manifest) {
  blocks_.begin_run(manifest);
  if (!manifest.round || manifest.round->unfinished) return;
  wall_offsets_.insert(manifest.round->wall_offset);
  if (wall_offsets_.size() > kMaxOffsets) wall_offsets_.erase(wall_offsets_.begin());  // They only rise.
}

void Doubts::sent(const CapturedPacket& packet, Nanos time) {
  std::vector<Digest>& names =
      sent_.try_emplace(blocks_.block_of(packet.digested.tag), time).first->second.names;
  names.push_back(packet.digested.digest);
  if (packet.fixed_contents != 0) names.push_back(packet.fixed_contents);
  if (packet.doubtful) add(packet.digested.digest, {time});
}

void Doubts::add(const Aligner::Placed& placed, Reason reason) {
  const CapturedPacket& packet = placed.packet;
  if (!packet.of_entry) strangers_.add(placed.bounds.lo - kSlack, placed.bounds.hi + kSlack);
  const Doubt doubt{placed.bounds.hi + kSlack, reason};
  add(packet.part_of != 0 ? packet.part_of : packet.digested.digest, doubt);
  if (packet.fixed_contents != 0) add(packet.fixed_contents, doubt);
}

void Doubts::note_piece(const CapturedPacket& piece) {
  for (const Digest whole : piece.unfinished) {
    forget_settled();
    pieces_.emplace(piece.digested.digest, whole);
    if (const auto found = digests_.find(piece.digested.digest); found != digests_.end())
      add(whole, found->second);
  }
}

void Doubts::add(Digest doubtful, Doubt doubt) {
  forget_settled();
  for (std::vector<Digest> reached{doubtful}; !reached.empty();) {
    const Digest digest = reached.back();
    reached.pop_back();
    Doubt& kept = digests_[digest];
    if (doubt.until <= kept.until) continue;
    kept = doubt;
    for (auto at = pieces_.lower_bound({digest, 0}); at != pieces_.end() && at->first == digest; ++at)
      reached.push_back(at->second);
  }
}

// A packet is placed only once the entry has been read that far, so a digest of no open block is done with.
void Doubts::forget_settled() {
  if (digests_.size() + pieces_.size() < 2 * kept_digests_ + kLeastKept) return;
  boost::unordered_flat_set<Digest> open;
  for (const auto& [block, sent] : sent_) open.insert(sent.names.begin(), sent.names.end());
  for (size_t before = 0; std::exchange(before, open.size()) != open.size();) {
    for (const auto& [piece, whole] : pieces_) {
      if (open.contains(whole)) open.insert(piece);
    }
  }
  std::erase_if(pieces_, [&](const auto& each) { return !open.contains(each.second); });
  erase_if(digests_, [&](const auto& each) { return !open.contains(each.first); });
  kept_digests_ = digests_.size() + pieces_.size();
}

bool Doubts::overlap(const Spells& spells, const Verdict& verdict) const {
  return !spells.empty() && std::ranges::any_of(wall_offsets_, [&](Nanos offset) {
    return spells.overlap(verdict.first_time - offset, verdict.last_time - offset + kMicrosecond);
  });
}

std::optional<Doubts::Cause> Doubts::take_cause(const Verdict& verdict) {
  if (const auto block = sent_.find({verdict.flow, verdict.block}); block != sent_.end()) {
    const Sent sent = std::move(block->second);
    sent_.erase(block);
    for (const Digest name : sent.names) {
      const auto found = digests_.find(name);
      if (found != digests_.end() && sent.first <= found->second.until) return Cause{found->second.reason};
    }
  } else if (overlap(strangers_, verdict)) {
    return Cause();
  }
  for (const auto& [cause, spells] : spells_) {
    if ((verdict.policy_drops != 0 || !cause.of_policy_drops) && overlap(spells, verdict)) return cause;
  }
  return std::nullopt;
}

void Doubts::apply(Verdict& verdict) {
  std::optional<Cause> cause = take_cause(verdict);
  const auto is_excused = [&](const Finding& finding) {
    return finding.where == unentered_ &&
           (finding.kind != Kind::kInject || !shows_time_ || overlap(explained_, verdict));
  };
  if (std::erase_if(verdict.findings, is_excused) > 0 && verdict.findings.empty()) {
    cause = {Reason::kNoEvidence};
    verdict.blocks_before = verdict.blocks_after = 0;
  } else if (!cause || (verdict.outcome != Outcome::kClean && !verdict.intact)) {
    return;
  }
  verdict.outcome = Outcome::kUnverifiable;
  verdict.reason = cause->reason;
  verdict.where = cause->where;
  verdict.intact = false;
}

}  // namespace cw::verify
