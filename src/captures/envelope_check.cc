#include "captures/envelope_check.h"

namespace cw::verify {
namespace {

// How many packets from its round's own time a packet is looked for.
constexpr ptrdiff_t kReach = RunEnds::kReach;

// Later changes that are counted before one is judged, if its round has them.
constexpr size_t kChangesAhead = 4096;

}  // namespace

void EnvelopeCheck::arrived(const Aligner::Placed* placed) {
  if (placed == nullptr) return;
  const CapturedPacket& packet = placed->packet;
  arrivals_.push_back({packet.digested.digest, placed->bounds.hi, {packet.digested.tag, packet.envelope}});
}

// Empty if they cannot be told. That is so if the round's own time has too many copies of a packet or too
// few, and they differ in their envelopes.
std::vector<Enveloped> EnvelopeCheck::take_packets_of_round(Nanos last) {
  struct Copies {
    size_t wanted = 0;
    ptrdiff_t surplus = 0;  // In the round's own time.
    const Uncovered* envelope = nullptr;
  };
  boost::unordered_flat_map<Digest, Copies> classes;
  for (const Digest digest : std::exchange(digests_, {})) {
    Copies& copies = classes[digest];
    ++copies.wanted;
    --copies.surplus;
  }
  const auto begin = std::ranges::upper_bound(arrivals_, std::exchange(after_, last), {}, &Arrival::sent_by);
  const auto end = std::ranges::upper_bound(arrivals_, last, {}, &Arrival::sent_by);
  for (const Arrival& arrival : std::ranges::subrange(begin, end)) {
    if (const auto found = classes.find(arrival.digest); found != classes.end()) ++found->second.surplus;
  }

  std::vector<Enveloped> packets;
  bool is_known = true;
  const auto reach_back = [&](auto from) { return from - std::min(kReach, from - arrivals_.begin()); };
  const auto furthest = end + std::min(kReach, arrivals_.end() - end);
  for (auto arrival = reach_back(begin); arrival != furthest; ++arrival) {
    const auto found = classes.find(arrival->digest);
    if (found == classes.end()) continue;
    Copies& copies = found->second;
    if (copies.surplus == 0 && (arrival < begin || arrival >= end)) continue;
    const Uncovered* other = std::exchange(copies.envelope, arrival->packet.envelope.get());
    is_known &= copies.surplus == 0 || other == nullptr || *other == *copies.envelope;
    if (copies.wanted == 0) continue;
    --copies.wanted;
    packets.push_back(arrival->packet);
  }
  arrivals_.erase(arrivals_.begin(), reach_back(end));
  sort_as_listed(packets);
  if (!is_known) packets.clear();
  return packets;
}

// Whether they are all habits.
bool EnvelopeCheck::judge_changes(size_t all_but) {
  const auto end = changes_.end() - static_cast<ptrdiff_t>(all_but);
  bool are_habits = true;
  for (auto change = changes_.begin(); count_habits_ && change != end; ++change) {
    if (!std::exchange(has_counted_, true)) habits_.learn(count_habits_());
    are_habits &= habits_.explain(*change, excuses_);
  }
  changes_.erase(changes_.begin(), end);
  return are_habits;
}

bool EnvelopeCheck::recovered(const recover::SentRun& run, Doubts& doubts) {
  for (const recover::Trace& trace : run.traces) digests_.push_back(trace.digest);
  packets_ += run.count;
  if (run.count != 0) first_ = std::min(first_, run.first);
  if (!ends_round(run.manifest)) return true;

  const std::vector<Enveloped> packets = take_packets_of_round(run.last);
  bool is_explained = packets.size() == packets_;
  const std::function compare = [&, next = packets.begin()](const Uncovered& sent) mutable {
    const Enveloped& packet = *next++;
    habits_.note(0, packet.tag, sent, *packet.envelope, changes_);
    if (changes_.size() >= 2 * kChangesAhead) is_explained &= judge_changes(kChangesAhead);
  };
  if (!codec_.read(lists_.at(0), packets_, is_explained ? compare : nullptr)) return false;
  lists_.pop_front();
  is_explained &= judge_changes(0);
  if (!is_explained) doubts.add({}, first_, run.last);
  packets_ = 0;
  first_ = kForever;
  return true;
}

}  // namespace cw::verify
