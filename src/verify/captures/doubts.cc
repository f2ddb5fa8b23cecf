#include "verify/captures/doubts.h"

#include <algorithm>

namespace cw::verify {
namespace {

constexpr Nanos kTick = 100 * kMillisecond;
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
  if (!packet.of_entry) ticks_.insert(time / kTick);
  add(packet.digested.digest);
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

bool Doubts::any_between(Nanos first, Nanos last) const {
  return !ticks_.empty() && std::ranges::any_of(wall_offsets_, [&](Nanos offset) {
    const auto next = ticks_.lower_bound((first - offset - kSlack) / kTick);
    return next != ticks_.end() && *next <= (last - offset + kSlack) / kTick;
  });
}

void Doubts::apply(Verdict& verdict) {
  bool doubtful = false;
  if (const auto block = sent_.find({verdict.flow, verdict.block}); block != sent_.end()) {
    doubtful = std::ranges::any_of(block->second, [&](Digest digest) { return digests_.contains(digest); });
    sent_.erase(block);
  } else {
    doubtful = any_between(verdict.first_time, verdict.last_time);
  }
  const bool vouched_for =
      verdict.outcome == Outcome::kClean || (verdict.outcome == Outcome::kUnverifiable && verdict.intact);
  if (!doubtful || !vouched_for) return;
  verdict.outcome = Outcome::kUnverifiable;
  verdict.reason = Reason::kNotCaptured;
  verdict.intact = false;
}

}  // namespace cw::verify
