#include "tap/cutter.h"

#include <algorithm>

namespace cw::tap {

using packet::kVxlanSize;

void Cutter::cut(const Arrival& merged, const packet::Segmenter& segmenter, std::vector<Arrival>& out,
                 size_t most) {
  for (size_t i = 0, count = std::min(most, segmenter.count()); i < count; ++i) {
    // A buffer that keeps its size is not filled with zeros first.
    std::vector<uint8_t>& segment = next_buffer();
    segment.resize(kVxlanSize + segmenter.size(i));
    std::copy_n(merged.datagram.data(), kVxlanSize, segment.data());
    segmenter.write(i, std::span(segment).subspan(kVxlanSize));
    out.push_back(
        {segment, merged.time, merged.astray, segmenter.raised_id(i), merged.back, merged.outer_ecn});
  }
}

std::vector<uint8_t>& Cutter::make() {
  std::vector<uint8_t>& buffer = next_buffer();
  buffer.clear();
  return buffer;
}

std::vector<uint8_t>& Cutter::next_buffer() {
  if (used_ == made_.size()) made_.emplace_back();
  return made_[used_++];
}

}  // namespace cw::tap
