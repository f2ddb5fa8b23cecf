#include "captures/cut_datagrams.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "verify/limits.h"

namespace cw::verify {
namespace {

constexpr size_t kHeadSize = 16;
constexpr size_t kMostBegun = 256;

Bytes payload_of(const Dissected& frame) { return frame.inner.body.subspan(frame.inner.payload); }
size_t payload_size(const Dissected& frame) { return stated_size(frame.inner) - frame.inner.payload; }

// Of a payload. It comes out the same however that is cut.
struct Sum {
  uint64_t hash = 0;
  size_t size = 0;
  bool snapped = false;  // The capture lacks some bytes, so the hash says nothing.

  void add(const Dissected& frame) {
    for (const uint8_t byte : payload_of(frame)) boost::hash_combine(hash, byte);
    size += payload_size(frame);
    snapped |= frame.inner.cut;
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
  size_t first_size = 0;
  // As an offload cuts: all have one size but a shorter last, and none begins another merged datagram.
  bool is_regular = true;
};

// What a merged datagram shares with its first part. Nothing unless the capture has more of its size than the
// other.
std::optional<uint64_t> head_of(const Dissected& frame, const Survey& own, const Survey& other,
                                bool keeps_ids) {
  if (std::min(payload_of(frame).size(), payload_size(frame)) < kHeadSize ||
      !own.has_more_of(stated_size(frame.inner), other))
    return {};
  const Bytes head = payload_of(frame).first(kHeadSize);
  return hash_of(boost::hash_range(head.begin(), head.end()),
                 keeps_ids ? packet::fragment_of(frame.inner).id : 0);
}

Status for_each_datagram(const CaptureInput& input, const packet::Digester& digester,
                         const std::function<void(const Dissected&)>& visit) {
  const Result<packet::CaptureGaps> read = for_each_frame(input, [&](const packet::CapturedFrame& captured) {
    const Dissected frame(captured, digester);
    const packet::Parsed& packet = frame.inner;
    if (packet.connection.proto == packet::kUdp && !packet.fragment &&
        packet.payload <= std::min(packet.body.size(), stated_size(packet)))
      visit(frame);
  });
  return read ? Status() : read.error();
}

}  // namespace

Result<bool> is_cut_and_translated(const CaptureInput& merged, const Survey& of_merged,
                                   const CaptureInput& cut, const Survey& of_cut, bool keeps_ids,
                                   const packet::Digester& digester) {
  if (!of_merged.has_more_of_a_size(of_cut) || !of_cut.has_more_of_a_size(of_merged)) return false;
  boost::unordered_flat_map<uint64_t, Wholes> by_head;
  boost::unordered_flat_set<uint64_t> wholes;
  boost::unordered_flat_map<uint64_t, bool> any_snapped;  // By head and size.
  Status read = for_each_datagram(merged, digester, [&](const Dissected& frame) {
    const std::optional<uint64_t> head = head_of(frame, of_merged, of_cut, keeps_ids);
    if (!head || !looks_merged(frame) || wholes.size() == kMaxHabitKeys) return;
    Sum sum;
    sum.add(frame);
    any_snapped[hash_of(*head, sum.size)] |= sum.snapped;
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
    const bool is_full = begun.size() == kMostBegun;
    std::erase_if(begun, [&](const Begun& each) {
      return each.parts.size >= each.longest || (is_full && std::abs(frame.clock - each.clock) > kClockError);
    });
    const std::optional<uint64_t> head = head_of(frame, of_cut, of_merged, keeps_ids);
    const auto like = head ? by_head.find(*head) : by_head.end();
    for (Begun& each : begun) {
      if (each.tag != frame.tag || payload_size(frame) == 0) continue;
      each.is_regular &= each.parts.size % each.first_size == 0 && payload_size(frame) <= each.first_size &&
                         (like == by_head.end() || head == each.head);
      each.parts.add(frame);
      const auto whole = any_snapped.find(hash_of(each.head, each.parts.size));
      if (whole == any_snapped.end()) continue;
      found |=
          whole->second || each.parts.snapped ? each.is_regular : wholes.contains(each.parts.key(each.head));
    }
    if (like == by_head.end() || like->second.tag == frame.tag || begun.size() == kMostBegun) return;
    begun.push_back({.head = *head,
                     .longest = like->second.longest,
                     .tag = frame.tag,
                     .clock = frame.clock,
                     .first_size = payload_size(frame)});
    begun.back().parts.add(frame);
  });
  if (!read) return read.error();
  return found;
}

}  // namespace cw::verify
