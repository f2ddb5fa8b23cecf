#pragma once

#include <map>

#include "access/rations.h"
#include "access/rules.h"
#include "base/gate.h"
#include "control/directory.h"

namespace cw::node {

// Every node's Gate. It refuses whatever the table in rules.cc does not allow, and the certificates that the
// cluster no longer trusts. On a ledger node it also holds each ordinary server to its Rations.
class NodeGate final : public Gate {
 public:
  // Holds a request to what concerns its caller: refuses it, or gives it to `handler`, perhaps cut down.
  using Inspector = std::function<void(const pb::Identity& caller, std::string request, Runtime::Reply reply,
                                       const Runtime::Handler& handler)>;

  // Becomes the runtime's gate. The directory's agent must call the runtime's review_peers() from `on_trust`.
  NodeGate(GatedRuntime& runtime, const control::Directory& directory);
  NodeGate(const NodeGate&) = delete;
  NodeGate& operator=(const NodeGate&) = delete;

  // A method whose rule asks for an inspector is refused until it has one.
  void inspect(Method method, Inspector inspector) { inspectors_[method] = std::move(inspector); }

  Result<pb::Identity> standing(const pb::Identity& certified) const override;
  Status check_callee(const pb::Identity& callee, const std::string& address, Method method) const override;
  void pass(const pb::Identity& caller, Method method, std::string request, Runtime::Reply reply,
            const Runtime::Handler& handler) override;

 private:
  bool suits(const Rule& rule, const pb::Identity& peer) const;
  Status check_lease(const Rule& rule, const pb::Identity& peer) const;
  bool is_rationed(const pb::Identity& caller) const;

  GatedRuntime& runtime_;
  const control::Directory& directory_;
  std::map<Method, Inspector> inspectors_;
  std::shared_ptr<Rations> rations_ =
      std::make_shared<Rations>();  // Shared with replies that are yet to come.
};

}  // namespace cw::node
