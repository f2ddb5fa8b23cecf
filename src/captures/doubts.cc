#include "captures/doubts.h"

#include <algorithm>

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

void Doubts::sent(const CapturedPacket& packet) {
  sent_[blocks_.block_of(packet.digested.tag)].push_back(packet.digested.digest);
  if (packet.doubtful) add(packet.digested.digest);
}

void Doubts::add(const CapturedPacket& packet, Nanos time) {
  if (!packet.of_entry) strangers_.add(time - kSlack, time + kSlack);
  add(packet.part_of != 0 ? packet.part_of : packet.digested.digest);
  for (const Digest lookalike : packet.lookalikes) add(lookalike);
}

// A packet is placed only once the entry has been read that far, so a digest of no open block is done with.
void Doubts::add(Digest doubtful) {
  if (digests_.size() >= 2 * kept_digests_ + kLeastKept) {
    boost::unordered_flat_set<Digest> kept;
    for (const auto& [block, digests] : sent_) {
      std::ranges::copy_if(digests, std::inserter(kept, kept.end()),
                           [&](Digest digest) { return digests_.contains(digest); });
    }
    digests_ = std::move(kept);
    kept_digests_ = digests_.size();
  }
  digests_.insert(doubtful);
}

bool Doubts::overlap(const Spells& spells, const Verdict& verdict) const {
  return !spells.empty() && std::ranges::any_of(wall_offsets_, [&](Nanos offset) {
    return spells.overlap(verdict.first_time - offset, verdict.last_time - offset + kMicrosecond);
  });
}

void Doubts::apply(Verdict& verdict) {
  bool doubtful = false;
  if (const auto block = sent_.find({verdict.flow, verdict.block}); block != sent_.end()) {
    doubtful = std::ranges::any_of(block->second, [&](Digest digest) { return digests_.contains(digest); });
    sent_.erase(block);
  } else {
    doubtful = overlap(strangers_, verdict);
  }
  const bool vouched_for =
      verdict.outcome == Outcome::kClean || (verdict.outcome == Outcome::kUnverifiable && verdict.intact);
  if (!vouched_for) return;
  const auto spell = std::ranges::find_if(spells_, [&](const auto& entry) {
    return (verdict.policy_drops != 0 || !entry.first.of_policy_drops) && overlap(entry.second, verdict);
  });
  if (!doubtful && spell == spells_.end()) return;
  const Cause cause = doubtful ? Cause() : spell->first;
  verdict.outcome = Outcome::kUnverifiable;
  verdict.reason = cause.reason;
  verdict.where = cause.where;
  verdict.intact = false;
}

}  // namespace cw::verify
