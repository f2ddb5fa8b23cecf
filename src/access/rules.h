#pragma once

#include <cstdint>

#include "base/runtime.h"
#include "control.pb.h"

namespace cw::node {

using Roles = uint32_t;  // A bit for each pb::NodeSpec::Role.

Roles roles_of(const pb::Identity& holder);

// Who may make one kind of call, and to whom.
struct Rule {
  // kWhole: a caller in one of the roles may ask for anything. kInspected: only for what an Inspector lets
  // by.
  enum Scope : bool { kWhole, kInspected };

  // kDialled: the callee's certificate must name the host that was dialled. kAny: these calls may go to the
  // addresses in `control`, which can be aliases, and any ledger node will do. kOwnServer: both ends must
  // hold one server's identity, of the same enrolment.
  enum Host : uint8_t { kDialled, kAny, kOwnServer };

  Method method = 0;
  const char* what = "";
  Roles callers = 0;
  Roles callees = 0;
  Scope scope = kWhole;
  Host host = kDialled;

  // Whether both ends must be within their control::kTrustLease.
  bool is_leased() const;
};

// Null if there is none, and then nobody may make the call.
const Rule* rule_for(Method method);

}  // namespace cw::node
