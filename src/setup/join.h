#pragma once

#include "control/client.h"
#include "control/join_token.h"
#include "join.pb.h"
#include "net/authority.h"
#include "raft/host.h"
#include "setup/data_folder.h"

// The two ends of a join (control/joining.h). Neither trusts what lies between them: the request is signed
// with the token, and the answer by the authority whose hash the token has.
namespace cw::node {

// On a ledger node. Its certificates last for `life`.
void serve_joins(Runtime& runtime, raft::Host& host, control::Client& client, io::Authority authority,
                 Nanos life);

using AskToJoin = std::function<Result<pb::JoinAnswer>(const pb::JoinRequest&)>;

// Makes the folder into the server's, as its bundle would. The key is on disk before `ask` runs, so a join
// that fails at any step can be repeated. One that is complete does nothing the next time.
Result<pb::Identity> join_cluster(const DataFolder& data, const control::JoinToken& token,
                                  const AskToJoin& ask);

}  // namespace cw::node
