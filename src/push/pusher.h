#pragma once

#include "control/agent.h"
#include "control/client.h"
#include "push/subscription.h"

namespace cw::push {

// A gateway's share of the pushing. Each destination falls to one of the gateways that group 0's leader says
// are up. Without word from it a gateway keeps its share, so two may serve one destination, but only to
// repeat incidents. It must last until the runtime has stopped.
class Pusher {
 public:
  Pusher(Runtime& runtime, const control::Agent& agent, ReadNews read, Deliver deliver);

  size_t served() const { return subscriptions_.size(); }

 private:
  void ask_who_is_up();
  bool is_own(uint64_t destination) const;
  void take_share();
  void save_progress();

  const Subscription::World world_;
  const control::Agent& agent_;
  raft::GroupClient groups_;
  control::Client client_;
  pb::GatewayNames up_;
  std::pair<uint64_t, std::string> shared_by_;  // The revision and the gateways that gave the present share.
  bool any_destination_ = false;
  std::map<uint64_t, std::shared_ptr<Subscription>> subscriptions_;  // By the destination's id.
};

}  // namespace cw::push
