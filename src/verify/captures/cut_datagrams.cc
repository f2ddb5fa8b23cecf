#include "verify/captures/cut_datagrams.h"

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
  bool operator==(const Sum&) const = default;
};

struct Whole {
  Sum sum;
  Tag tag = 0;
};

// A connection's datagrams in a row, which may be the parts of a whole one.
struct Begun {
  Sum whole;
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
  boost::unordered_flat_map<uint64_t, Whole> by_head;
  Status read = for_each_datagram(merged, digester, [&](const Dissected& frame) {
    const std::optional<uint64_t> head = head_of(frame, of_merged, of_cut);
    if (Whole* whole = head && looks_merged(frame) ? slot(by_head, *head) : nullptr) {
      *whole = {.tag = frame.tag};
      whole->sum.add(payload_of(frame));
    }
  });
  if (!read) return read.error();
  if (by_head.empty()) return false;

  std::deque<Begun> begun;
  bool found = false;
  read = for_each_datagram(cut, digester, [&](const Dissected& frame) {
    if (found) return;
    std::erase_if(begun, [&](const Begun& each) {
      return each.parts.size >= each.whole.size || std::abs(frame.clock - each.clock) > kClockError;
    });
    const std::optional<uint64_t> head = head_of(frame, of_cut, of_merged);
    if (const auto whole = head ? by_head.find(*head) : by_head.end();
        whole != by_head.end() && payload_of(frame).size() < whole->second.sum.size &&
        frame.tag != whole->second.tag && begun.size() < kMostBegun)
      begun.push_back({.whole = whole->second.sum, .tag = frame.tag, .clock = frame.clock});
    for (Begun& each : begun) {
      if (each.tag == frame.tag) each.parts.add(payload_of(frame));
      found |= each.parts == each.whole;
    }
  });
  if (!read) return read.error();
  return found;
}

}  // namespace cw::verify
