#pragma once

#include <span>

#include "base/result.h"
#include "control.pb.h"
#include "join.pb.h"

namespace cw::node {

// Whom an invitation is for. It adds to what the server has among `known`, and takes nothing away: each node
// stays, with the host, port and capacity that `asked` leaves out. A node with no name is the server's next
// of that role, or else a new one. It fills all that in in `asked`, and holds it to a settings file's rules.
Result<pb::Identity> invited_holder(const std::string& server, std::span<const pb::NodeSpec> known,
                                    pb::InviteRequest& asked);

}  // namespace cw::node
