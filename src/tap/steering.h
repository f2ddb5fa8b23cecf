#pragma once

#include <memory>

#include "base/selector.h"
#include "chain.pb.h"
#include "packet/sighting.h"

namespace cw::tap {

// Which packets are a chain's, and to which stages (base/stages.h) its settings send each.
//
// A verifier sees no headers. So every tap writes into a packet's envelope which functions select it, in
// place of as many keyed bits. Both ends of an honest link write the same.
class Steering {
 public:
  // Null if every packet is the chain's, goes to each stage in turn, and is not routed.
  static std::unique_ptr<const Steering> of(const pb::Chain& settings);
  explicit Steering(const pb::Chain& settings);

  bool is_watched(const Connection& packet) const { return watched_.has(packet); }

  Envelope marked(Envelope envelope, const Connection& packet) const;

  // These take a marked envelope. The next stage is no mirror.
  bool gets(int stage, Envelope packet) const { return (stages_[stage].mark & ~packet) == 0; }
  int next_stage(int stage, Envelope packet) const;

  // Whether the link by which the packet reaches this stage, or leaves it, is routed. A mirror gets a copy of
  // what is on the link past it.
  bool is_routed(int stage, bool leaves, Envelope packet) const;

 private:
  struct Stage {
    bool routed = false;
    bool mirror = false;
    Envelope mark = 0;
  };

  Selection watched_;
  std::vector<Stage> stages_;
  std::vector<std::pair<Envelope, Selection>> marks_;
};

}  // namespace cw::tap
