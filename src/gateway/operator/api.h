#pragma once

#include "control/agent.h"
#include "control/client.h"
#include "gateway/operator/catch_up.h"
#include "net/http.h"
#include "operator.pb.h"

namespace cw::node {

// The gateway's endpoints under /v1/operator, which take the operator's token or a key of the provider's. A
// change is answered once this gateway's own directory shows it, and its audience has heard. It must last
// until the runtime has stopped.
class OperatorApi {
 public:
  OperatorApi(Runtime& runtime, const control::Agent& agent);

  void add_routes(http::Router& router);

  using Responder = std::shared_ptr<http::Responder>;

  // A command, and the tokens to show if it makes or re-keys their tenants.
  struct Change {
    pb::ControlCommand command;
    std::map<std::string, std::string> tokens;
  };

  // Gives a command that its caller has been found to have the right to, and answers.
  void submit(Change change, const control::Principal& by, Responder responder);
  // Likewise, but it calls `saved` in place of an answer of success.
  void record(pb::ControlCommand command, const control::Principal& by, Responder responder,
              std::function<void()> saved);

  // Runs `show` once the directory has every confirmed change, if the token is valid then. Otherwise it
  // answers.
  void when_current(std::string_view token, Responder responder, std::function<void()> show);

  // Lets in only the provider, with that scope.
  http::Handler guarded(http::Handler handler, control::Scope needed = pb::AccessKey::ADMIN);
  control::Principal caller(const http::Request& request) const;  // Of one that guarded() has just let in.

 private:
  // An answer that waits for a change's audience.
  struct Hearing {
    pb::Audience audience;
    Nanos began = 0;
    pb::ChangeAnswer answer;
    Responder responder;  // Null once it has ended.
  };

  http::Handler reading(http::Handler handler) { return guarded(std::move(handler), pb::AccessKey::READ); }
  http::Handler listing(http::Handler handler);  // For a read of the directory.
  using Prepare = std::function<Status(const http::Request&, Change&)>;
  http::Handler changing(Prepare prepare, control::Scope needed = pb::AccessKey::ADMIN);
  http::Handler orchestrating(Prepare prepare) { return changing(std::move(prepare), pb::AccessKey::CHAINS); }
  void add_chain_routes(http::Router& router);
  void add_port_routes(http::Router& router);
  void add_tenant_routes(http::Router& router);
  void add_cluster_routes(http::Router& router);

  void answer_when_known(uint64_t revision, Nanos deadline, pb::ChangeAnswer answer, Responder responder);
  void answer_when_heard(pb::Audience audience, pb::ChangeAnswer answer, Responder responder);
  void ask_who_has_heard(const std::shared_ptr<Hearing>& hearing);
  void end_hearing(Hearing& hearing);
  void show_port(const http::Request& request, Nanos until, Nanos pause, Responder responder);
  void copy_piece(const http::Request& request, Responder responder);
  void show_status(const std::string& node, Responder responder);

  Runtime& runtime_;
  const control::Agent& agent_;
  raft::GroupClient groups_;
  control::Client client_;
  CatchUp catch_up_{runtime_, agent_.directory(), client_};
};

}  // namespace cw::node
