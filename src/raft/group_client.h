#pragma once

#include <map>
#include <memory>

#include "base/alarm.h"
#include "raft/replica_search.h"
#include "raft/tuning.h"

namespace cw::raft {

struct CallOptions {
  // The call fails with kUnavailable after this long without a definite answer.
  Nanos timeout = 5 * kSecond;
};

// Calls the methods of Host::serve on whichever replica leads a group. It follows hints and retries, so a
// request may be handled more than once. While the leader fails or is silent, it asks one other member who
// leads, and its calls stay open. One serves all of a process's groups. It must last until the runtime has
// stopped.
class GroupClient {
 public:
  explicit GroupClient(Runtime& runtime) : runtime_(runtime) {}

  // Where to look for the group. One live member is enough, since members name the others.
  void set_members(GroupId group, const Addresses& members);
  Addresses members(GroupId group) const {
    const auto route = routes_.find(group);
    return route != routes_.end() ? route->second.given : Addresses();
  }

  // `reply` runs exactly once, later, with the handler's answer or with any error but kUnavailable; or with
  // kUnavailable at the timeout, or when too many calls are waiting. The request may then have taken effect.
  void call(GroupId group, Method method, std::string request, Runtime::Reply reply,
            CallOptions options = {});

  // Empty if none is known.
  Address leader(GroupId group) const;

  // For how long calls to the group have been timing out, with no answer in between.
  Nanos failing_for(GroupId group) const;

 private:
  struct Call {
    Method method = 0;
    std::string request;
    Runtime::Reply reply;
    Nanos deadline = 0;
    Nanos again_at = kLongAgo;  // Or sooner, to a new leader.
    bool out = false;
    uint64_t attempt = 0;
    Backoff backoff{2 * kTick, 400 * kMillisecond};
  };
  struct Route {
    Route(GroupClient& client, GroupId group);

    Addresses given;    // By set_members.
    Addresses learned;  // From the replicas.
    Address leader;
    Term term = 0;
    Nanos owing_since = kForever;  // The leader has had a call to answer, and has answered none.
    bool doubted = false;          // A call to the leader has failed since the last review.
    std::string last_failure;
    Nanos first_timeout = kLongAgo;
    Nanos last_timeout = kLongAgo;
    std::map<uint64_t, Call> calls;
    Alarm review;

    ReplicaSearch search;
    Address informant;  // The member that is asked who leads.
    Nanos informant_until = kLongAgo;
    Nanos next_question = kLongAgo;
    uint64_t questions = 0;
    bool question_out = false;
  };

  Route& route_of(GroupId group) { return routes_.try_emplace(group, *this, group).first->second; }
  void send(GroupId group, uint64_t id, Call& call);
  void on_reply(GroupId group, uint64_t id, uint64_t attempt, const Address& from, Result<std::string> reply);
  static void finish(Route& route, uint64_t id, Result<std::string> result);
  void review(GroupId group);
  void ask_who_leads(GroupId group);
  void choose_informant(Route& route);
  void follow_hint(GroupId group, const Address& from, const std::string& bytes);

  Runtime& runtime_;
  std::map<GroupId, Route> routes_;
  uint64_t next_id_ = 0;
};

// GroupClient::call for protobuf messages.
template <typename Answer, typename Request>
void call(GroupClient& client, GroupId group, Method method, const Request& request,
          std::function<void(Result<Answer>)> reply, CallOptions options = {}) {
  client.call(
      group, method, request.SerializeAsString(),
      [reply = std::move(reply)](Result<std::string> bytes) {
        reply(bytes ? parse_message<Answer>(*bytes) : bytes.error());
      },
      options);
}

}  // namespace cw::raft
