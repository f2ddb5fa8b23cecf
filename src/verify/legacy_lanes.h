#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>

#include "tap/records.h"
#include "timing/legacy/path_meter.h"
#include "verify/carry.h"
#include "verify/recover/trace.h"

namespace cw::verify {

// Does a MacReader's work on manifests 1 to 3. There a round's MAC is in the packets of the shared lane, and
// a steady flow's next block may be an own lane, which carries the MAC of its last.
class LegacyLanes {
 public:
  explicit LegacyLanes(uint32_t mac_bits) : mac_bits_(mac_bits) {}

  void read(const tap::Manifest& manifest, Nanos first, Nanos last, std::span<const recover::Trace> traces);
  void add_block(uint64_t flow, const timing::Mac& mac) { closing_[flow] = mac; }
  std::shared_ptr<Carry> end_round(const timing::Mac& mac, const timing::legacy::Plan& plan);

 private:
  struct Try;
  class Tries;

  std::shared_ptr<Try> begin(const timing::Mac& mac, const timing::legacy::Plan& plan, double bits) const;

  uint32_t mac_bits_;
  timing::legacy::PathMeter path_;
  std::shared_ptr<Tries> round_;
  boost::unordered_flat_map<Tag, std::shared_ptr<Try>> own_;  // Null for one whose MAC is not known.
  boost::unordered_flat_map<uint64_t, timing::Mac> closed_;   // The last round's blocks, by flow.
  boost::unordered_flat_map<uint64_t, timing::Mac> closing_;
};

}  // namespace cw::verify
