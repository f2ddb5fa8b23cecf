#include "tap/cutter.h"

#include <algorithm>

namespace cw::tap {

using packet::kVxlanSize;

bool Cutter::cut(const Arrival& merged, size_t segment_size, packet::Segmenter::Layer layer,
                 std::vector<Arrival>& out) {
  const auto segmenter = packet::Segmenter::of(merged.datagram.subspan(kVxlanSize), segment_size, layer);
  if (!segmenter) return false;
  scratch_.resize(std::max(scratch_.size(), merged.datagram.size()));
  std::ranges::copy(merged.datagram.first(kVxlanSize), scratch_.begin());
  for (size_t i = 0; i < segmenter->count(); ++i) {
    const size_t length = kVxlanSize + segmenter->write(i, std::span(scratch_).subspan(kVxlanSize)).size();
    std::vector<uint8_t>& segment = make();
    segment.assign(scratch_.begin(), scratch_.begin() + length);
    out.push_back({segment, merged.time});
  }
  return true;
}

std::vector<uint8_t>& Cutter::make() {
  if (used_ == made_.size()) made_.emplace_back();
  made_[used_].clear();
  return made_[used_++];
}

}  // namespace cw::tap
