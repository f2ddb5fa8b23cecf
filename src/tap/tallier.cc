#include "tap/tallier.h"

#include <cassert>

#include "tap/steering.h"

namespace cw::tap {

constexpr size_t kBucketBytes = 11;  // An entry and its tag, and up to a quarter that the allocator adds.

Tallier::Tallier(Tallying wanted, size_t& bytes, size_t most_in_generation)
    : wanted_(wanted),
      all_bytes_(bytes),
      most_in_generation_(most_in_generation),
      lanes_((wanted.marks + 1U) << Lane::kBits) {}

void Tallier::add(const Run& run, const PackedPackets& packets, std::vector<Tally>& done) {
  using enum Tally::Quality;
  const Tally::Quality quality = packets.size() < run.count ? kEvicted
                                 : run.aliases.empty()      ? kWhole
                                                            : kAliased;
  if (run.last > open_.first + kLongestTally || quality != open_.quality ||
      young_.entries.size() + run.count > most_in_generation_)
    close(done);
  if (quality == kEvicted) young_ = old_ = {};
  if (open_.runs++ == 0) {
    if (quality != kEvicted) age(run);
    open_.first = run.first;
    open_.quality = quality;
  }
  open_.last = std::max(run.last, open_.first);
  for (size_t index = 0; index < packets.size(); ++index) {
    const Sighting packet = packets.sighting(index);
    const size_t marks = packet.envelope >> Steering::kMarksAt & wanted_.marks;
    Lane& lane = lanes_[marks << Lane::kBits | packet.digest % (1 << Lane::kBits)];
    lane.total = lane.total + Total{1, packet.digest};
    if (lane.total.count == 1 || packet.digest < lane.marker) {
      lane.marker = packet.digest;
      lane.to_marker = lane.total;
    }
    lane.repeats |= !wanted_.finds_repeats || is_repeat(packet.digest);
  }
}

// A generation ends before its tallies' numbers could wrap.
void Tallier::age(const Run& run) {
  if (run.first - kGeneration >= young_.since || young_.entries.size() + run.count > most_in_generation_ ||
      number_ - young_.first_number >= kNumberMask) {
    std::swap(old_, young_);
    young_.entries.clear();
    young_.since = kForever;
  }
  if (young_.since != kForever) return;
  young_.since = run.first + kMillisecond + 1;  // A witness rounds its times, and a run before may share one.
  young_.first_number = number_;
}

bool Tallier::is_repeat(Digest digest) {
  const uint64_t entry = digest >> Lane::kBits << kNumberBits | (number_ & kNumberMask);
  const auto [found, is_new] = young_.entries.insert(entry);
  return is_new ? old_.entries.contains(entry) : *found != entry;
}

void Tallier::close(std::vector<Tally>& done) {
  if (open_.runs == 0) return;
  for (size_t number = 0; number < lanes_.size(); ++number) {
    if (lanes_[number].total.count == 0) continue;
    open_.lanes.emplace_back(std::exchange(lanes_[number], {})).number = number;
  }
  open_.compared_since = std::min({old_.since, young_.since, open_.last + kMillisecond + 1});
  done.push_back(std::exchange(open_, {}));
  ++number_;
  const size_t bytes = (young_.entries.bucket_count() + old_.entries.bucket_count()) * kBucketBytes +
                       lanes_.size() * sizeof(Lane);
  all_bytes_ += bytes - std::exchange(bytes_, bytes);
}

void Tallier::forget() {
  assert(open_.runs == 0);
  young_ = old_ = {};
}

}  // namespace cw::tap
