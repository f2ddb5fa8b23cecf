#include "verify/captures/cut_datagrams.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "verify/limits.h"

namespace cw::verify {
namespace {

constexpr size_t kHeadSize = 16;
constexpr size_t kMostBegun = 256;

// Of a payload. It comes out the same however that is cut.
struct Sum {
  uint64_t hash = 0;
  size_t size = 0;

  void add(Bytes bytes) {
    for (const uint8_t byte : bytes) boost::hash_combine(hash, byte);
    size += bytes.size();
  }
  uint64_t key(uint64_t head) const { return hash_of(head, hash, size); }
};

// Of the merged datagrams that begin alike.
struct Wholes {
  size_t longest = 0;
  Tag tag = 0;
};

// A connection's datagrams in a row, which may be the parts of a whole one.
struct Begun {
  uint64_t head = 0;
  size_t longest = 0;
  Sum parts;
  Tag tag = 0;
  Nanos clock = 0;
};

Bytes payload_of(const Dissected& frame) { return frame.inner.body.subspan(frame.inner.payload); }

// What a merged datagram shares with its first part. Nothing unless the capture has more of its size than the
// other.
std::optional<uint64_t> head_of(const Dissected& frame, const Survey& own, const Survey& other) {
  if (payload_of(frame).size() < kHeadSize || !own.has_more_of(stated_size(frame.inner), other)) return {};
  Sum head;
  head.add(payload_of(frame).first(kHeadSize));
  return hash_of(head.hash, packet::fragment_of(frame.inner).id);
}

Status for_each_datagram(const CaptureInput& input, const packet::Digester& digester,
                         const std::function<void(const Dissected&)>& visit) {
  const Result<packet::CaptureGaps> read = for_each_frame(input, [&](const packet::CapturedFrame& captured) {
    const Dissected frame(captured, digester);
    if (frame.inner.connection.proto == packet::kUdp && !frame.inner.fragment && !frame.inner.cut)
      visit(frame);
  });
  return read ? Status() : read.error();
}

}  // namespace

Result<bool> is_cut_and_translated(const CaptureInput& merged, const Survey& of_merged,
                                   const CaptureInput& cut, const Survey& of_cut,
                                   const packet::Digester& digester) {
  if (!of_merged.has_more_of_a_size(of_cut) || !of_cut.has_more_of_a_size(of_merged)) return false;
  boost::unordered_flat_map<uint64_t, Wholes> by_head;
  boost::unordered_flat_set<uint64_t> wholes;
  Status read = for_each_datagram(merged, digester, [&](const Dissected& frame) {
    const std::optional<uint64_t> head = head_of(frame, of_merged, of_cut);
    if (!head || !looks_merged(frame) || wholes.size() == kMaxHabitKeys) return;
    Sum sum;
    sum.add(payload_of(frame));
    wholes.insert(sum.key(*head));
    Wholes& like = by_head[*head];
    like = {std::max(like.longest, sum.size), frame.tag};
  });
  if (!read) return read.error();
  if (wholes.empty()) return false;

  std::deque<Begun> begun;
  bool found = false;
  read = for_each_datagram(cut, digester, [&](const Dissected& frame) {
    if (found) return;
    std::erase_if(begun, [&](const Begun& each) {
      return each.parts.size >= each.longest || std::abs(frame.clock - each.clock) > kClockError;
    });
    for (Begun& each : begun) {
      if (each.tag != frame.tag || payload_of(frame).empty()) continue;
      each.parts.add(payload_of(frame));
      found |= wholes.contains(each.parts.key(each.head));
    }
    const std::optional<uint64_t> head = head_of(frame, of_cut, of_merged);
    const auto like = head ? by_head.find(*head) : by_head.end();
    if (like == by_head.end() || like->second.tag == frame.tag || begun.size() == kMostBegun) return;
    begun.push_back({.head = *head, .longest = like->second.longest, .tag = frame.tag, .clock = frame.clock});
    begun.back().parts.add(payload_of(frame));
  });
  if (!read) return read.error();
  return found;
}

}  // namespace cw::verify
