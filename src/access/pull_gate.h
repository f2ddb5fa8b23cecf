#pragma once

#include <set>

#include "access/node_gate.h"
#include "base/alarm.h"
#include "tap/pull.h"

namespace cw::node {

// A tap's gate. It lets a verifier read, question and release only the logs of chains that are assigned to
// it.
//
// A tap and a verifier hear of a move at different moments, and one pull serves all the chains that they
// share. So a subscription to another's chain is not refused, but withheld until the chain is the caller's,
// just as if the tap did not have it yet. A session that loses a chain is ended, since the silence of that
// log would read as drops.
class PullGate {
 public:
  // As for NodeGate. `expect_news` runs at the signs of a move: a verifier stops pulling, or asks for a chain
  // that the directory gives to another.
  PullGate(
      GatedRuntime& runtime, const control::Directory& directory, std::function<void()> expect_news = [] {});

 private:
  struct Session {
    std::string server;
    uint64_t next_sequence = 0;
    uint64_t revision = 0;  // Of the directory, when these two were last checked against it.
    std::set<tap::LogKey> granted;
    std::map<tap::LogKey, tap::Subscribe> withheld;
    Nanos last_used = 0;
    bool missed = false;  // Its silence has been noted.
  };

  void inspect(const pb::Identity& caller, const std::string& request, Runtime::Reply reply,
               const Runtime::Handler& handler);
  Result<Session*> session_for(const pb::Identity& caller, const tap::Pull& pull);
  Status hold_to_own_chains(const pb::Identity& caller, Session& session, tap::Pull& pull) const;
  void look_for_silence();
  bool owns(const pb::Identity& caller, ChainId chain) const;

  Runtime& runtime_;
  const control::Directory& directory_;
  const std::function<void()> expect_news_;
  NodeGate gate_;
  std::map<uint64_t, Session> sessions_;
  Alarm silence_alarm_{runtime_, [this] { look_for_silence(); }};
};

}  // namespace cw::node
