#pragma once

#include <filesystem>

#include "access/node_gate.h"
#include "net/authority.h"
#include "net/http.h"

// A gateway that was expelled keeps its address and its certificate, and a data folder may still list it. So
// before a command sends its token to a listed gateway, it has that show its standing: a ledger node signs
// the command's nonce, with the host of the gateway that asks. A ledger node that has heard of an expulsion
// takes no call from that gateway, and an answer that another gateway got names the other's host.
namespace cw::node {

// On a ledger node.
void serve_standing(Runtime& runtime, io::Authority authority);
void inspect_standing(NodeGate& gate);

// On a gateway. Anyone may ask, so it has only one round of calls out, for all who waited. It must last until
// the runtime has stopped.
class StandingApi {
 public:
  StandingApi(Runtime& runtime, const control::Directory& directory)
      : runtime_(runtime), directory_(directory) {}

  void add_routes(http::Router& router);

 private:
  void ask_ledgers();

  Runtime& runtime_;
  const control::Directory& directory_;
  pb::Standing next_;
  std::vector<std::shared_ptr<http::Responder>> waiting_;  // For each nonce of `next_`.
  bool asking_ = false;
};

// In a command: whether the gateway at this URL shows that the cluster admits it. It is sent no token.
// `authority` is the cluster's, and `for_tls` signed the certificate that the gateway shows its clients.
Status check_standing(const std::string& url, const std::filesystem::path& authority,
                      const std::filesystem::path& for_tls);

}  // namespace cw::node
