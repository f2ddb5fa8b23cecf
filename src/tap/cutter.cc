#include "tap/cutter.h"

#include <algorithm>

namespace cw::tap {

using packet::kVxlanSize;

void Cutter::cut(const Arrival& merged, const packet::Segmenter& segmenter, std::vector<Arrival>& out) {
  scratch_.resize(std::max(scratch_.size(), merged.datagram.size() + packet::kFragmentHeaderSize));
  std::ranges::copy(merged.datagram.first(kVxlanSize), scratch_.begin());
  for (size_t i = 0; i < segmenter.count(); ++i) {
    const size_t length = kVxlanSize + segmenter.write(i, std::span(scratch_).subspan(kVxlanSize)).size();
    std::vector<uint8_t>& segment = make();
    segment.assign(scratch_.begin(), scratch_.begin() + length);
    out.push_back({segment, merged.time, merged.astray, segmenter.raised_id(i)});
  }
}

std::vector<uint8_t>& Cutter::make() {
  if (used_ == made_.size()) made_.emplace_back();
  made_[used_].clear();
  return made_[used_++];
}

}  // namespace cw::tap
