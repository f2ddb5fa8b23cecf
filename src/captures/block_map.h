#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "tap/records.h"

namespace cw::verify {

// Follows a tagger's manifest, and says which block each of its packets is in.
class BlockMap {
 public:
  using Block = std::pair<uint64_t, uint64_t>;  // The flow, and the number in it.

  // Call these before and after the packets of every run.
  void begin_run(const tap::Manifest& manifest) {
    for (const tap::Opened& opened : manifest.opened) own_[opened.tag] = {opened.flow, opened.block};
  }
  void end_run(const tap::Manifest& manifest) {
    if (!manifest.round) return;
    for (const tap::Closed& closed : manifest.round->blocks) own_.erase(closed.tag);
    if (manifest.round->pool) pool_block_ = manifest.round->pool_block + 1;
  }

  Block block_of(Tag tag) const {
    const auto own = own_.find(tag);
    return own == own_.end() ? pool() : own->second;
  }
  Block pool() const { return {kPoolFlow, pool_block_}; }

 private:
  boost::unordered_flat_map<Tag, Block> own_;
  uint64_t pool_block_ = 0;
};

}  // namespace cw::verify
