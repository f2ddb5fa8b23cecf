#pragma once

#include <map>

#include "kernel/programs/layout.h"
#include "survey.pb.h"
#include "tap/tap.h"

namespace cw::kernel {

// Notes what passes one tap's points of one chain for a few seconds, so that mistaken settings can be named.
// It keeps no byte of any payload.
class Survey {
 public:
  static constexpr size_t kSamples = 128;      // At each point.
  static constexpr size_t kMostAddresses = 4;  // Of each kind, in a mended point.

  Survey(const pb::Chain& settings, const Key& key, const tap::Place& place);

  ChainId chain() const { return chain_; }

  // `packets` are what the record's bytes were read as.
  void add(tap::Side side, const Point& point, const Record& record, Bytes bytes,
           std::span<const tap::Arrival> packets);

  void add_inline(tap::Side side);  // A packet of the chain has reached the tap's socket.

  // `interfaces` are those that the tap's namespace has.
  pb::TapSurvey finish(std::span<const std::string> interfaces) const;

 private:
  struct Tally {
    Point point;
    pb::PointSurvey found;
    Ends seen;
    std::map<uint64_t, std::optional<pb::PointSurvey::Sample>> samples;  // Empty if several had that name.
  };

  void sample(Tally& tally, const packet::Parsed& packet, Nanos time) const;

  ChainId chain_;
  Key key_;
  tap::LinkTalk link_talk_;
  std::vector<Tally> tallies_;
  std::vector<pb::PointSurvey> sockets_;  // An inline tap's, by side.
};

std::vector<std::string> list_interfaces();

}  // namespace cw::kernel
