#include "verify/captures/cut_datagrams.h"

namespace cw::verify {
namespace {

constexpr size_t kSampleSize = 16;

// A datagram, by the first and last bytes of its payload.
struct Sample {
  uint64_t head = 0;
  uint64_t tail = 0;  // 0 if the capture lacks it.
  size_t size = 0;
  Tag tag = 0;
  bool looks_merged = false;
};

using Samples = boost::unordered_flat_map<uint64_t, Sample>;

// Of the sizes that the capture has more of than the other.
Status for_each_datagram(const CaptureInput& input, const Survey& own, const Survey& other,
                         const packet::Digester& digester, const std::function<void(const Sample&)>& visit) {
  const auto hash = [](Bytes bytes) { return boost::hash_range(bytes.begin(), bytes.end()); };
  const Result<packet::CaptureGaps> read = for_each_frame(input, [&](const packet::CapturedFrame& captured) {
    const Dissected frame(captured, digester);
    const packet::Parsed& packet = frame.inner;
    if (packet.connection.proto != packet::kUdp || packet.fragment ||
        packet.body.size() < packet.payload + kSampleSize || !own.has_more_of(stated_size(packet), other))
      return;
    const uint64_t head = hash(packet.body.subspan(packet.payload, kSampleSize));
    visit({head, packet.cut ? 0 : hash(packet.body.last(kSampleSize)), stated_size(packet), frame.tag,
           looks_merged(frame)});
  });
  return read ? Status() : read.error();
}

}  // namespace

Result<bool> is_cut_and_translated(const CaptureInput& merged, const Survey& of_merged,
                                   const CaptureInput& cut, const Survey& of_cut,
                                   const packet::Digester& digester) {
  if (!of_merged.has_more_of_a_size(of_cut) || !of_cut.has_more_of_a_size(of_merged)) return false;
  Samples by_head;
  Status read = for_each_datagram(merged, of_merged, of_cut, digester, [&](const Sample& whole) {
    if (Sample* kept = whole.looks_merged ? slot(by_head, whole.head) : nullptr) *kept = whole;
  });
  if (!read) return read.error();
  if (by_head.empty()) return false;

  Samples begun;  // By tail.
  bool found = false;
  const auto whole_of = [](const Samples& samples, uint64_t key, const Sample& part) {
    const auto whole = samples.find(key);
    return whole != samples.end() && part.size < whole->second.size && part.tag != whole->second.tag
               ? &whole->second
               : nullptr;
  };
  read = for_each_datagram(cut, of_cut, of_merged, digester, [&](const Sample& part) {
    found |= whole_of(begun, part.tail, part) != nullptr;
    if (const Sample* whole = whole_of(by_head, part.head, part)) begun.try_emplace(whole->tail, *whole);
  });
  if (!read) return read.error();
  return found;
}

}  // namespace cw::verify
