#pragma once

#include <thread>

#include "base/gate.h"
#include "control/agent.h"
#include "net/http.h"
#include "net/metrics.h"

namespace cw::node {

// What a node needs in order to find its cluster.
struct Membership {
  pb::NodeSpec self;
  std::vector<std::string> control;  // Where to look for group 0 at first.
  std::string cache;                 // What `save` last got. May be empty.
  control::SaveCache save;           // May be empty.
  std::string pulse;                 // These two are the same, for a gateway's control::Pulse.
  std::function<void(std::string pulse)> save_pulse;
  std::string authority_hash;  // For a gateway's join tokens.
};

// One role at work. It starts when it is made, and must last until its runtime has stopped.
class Service {
 public:
  virtual ~Service() = default;

  virtual const control::Agent& agent() const = 0;

  // Whether it can do its whole job now, and if not, why.
  virtual Status health() = 0;

  virtual void report(io::Metrics& metrics) = 0;

  // Another process is about to take the node's place. The thread, if there is one, hands over to that,
  // unless it is asked to stop. The runtime must run until the thread calls `on_end`, and the service last
  // until then.
  virtual std::jthread step_down(const std::function<void()>& /*on_end*/) { return {}; }
};

// For AgentHooks::on_trust.
inline std::function<void()> reviewing_peers(GatedRuntime& runtime) {
  return [&runtime] { runtime.review_peers(); };
}

// The answer to /healthz.
http::Response health_response(const Status& health);

// Fails unless the agent has heard from group 0 lately, and on a tap has saved what it heard.
Status check_contact(const control::Agent& agent, Nanos now);

}  // namespace cw::node
