#pragma once

#include "base/runtime.h"
#include "control.pb.h"

namespace cw {

// Decides who may call a node, and whom it may call. The runtime has already checked that each identity
// that it passes is certified by the cluster's authority, and held by the peer.
class Gate {
 public:
  // What a certificate counts for now, or why it counts for nothing. The other two take its result.
  virtual Result<pb::Identity> standing(const pb::Identity& certified) const = 0;

  // Whether a request of this method may be shown to the peer that answered at `address`.
  virtual Status check_callee(const pb::Identity& callee, const std::string& address,
                              Method method) const = 0;

  // Gives the request, or the part of it that the caller may make, to `handler`; or else refuses it.
  virtual void pass(const pb::Identity& caller, Method method, std::string request, Runtime::Reply reply,
                    const Runtime::Handler& handler) = 0;

 protected:
  ~Gate() = default;
};

// A Runtime whose peers prove who they are. Logic takes a plain Runtime, and sees only what the gate lets by.
class GatedRuntime : public Runtime {
 public:
  virtual const pb::Identity& identity() const = 0;

  // Every call in or out then goes through it. It must last until the runtime has stopped.
  virtual void set_gate(Gate& gate) = 0;

  // Says that standings may have changed. The connections of peers whose standing has are closed.
  virtual void review_peers() = 0;
};

}  // namespace cw
