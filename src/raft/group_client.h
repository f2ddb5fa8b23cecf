#pragma once

#include <map>
#include <memory>

#include "base/runtime.h"
#include "raft/types.h"

namespace cw::raft {

struct CallOptions {
  // The call fails with kUnavailable after this long without a definite answer.
  Nanos timeout = 5 * kSecond;
  // After this long with no word from the leader, ask the others whether it still leads. The call stays
  // open meanwhile. A request that the server holds on purpose should add the time that it is held.
  Nanos patience = 150 * kMillisecond;
};

// Calls the methods of Host::serve on whichever replica leads a group. It follows hints, notices a leader
// that is silent, and retries, so a request may be handled more than once. One serves all of a process's
// groups. It must last until the runtime has stopped.
class GroupClient {
 public:
  explicit GroupClient(Runtime& runtime) : runtime_(runtime) {}

  // Where to look for the group. One live member is enough, since members name the others.
  void set_members(GroupId group, const Addresses& members);

  // `reply` runs exactly once, later, with the handler's answer or with any error but kUnavailable; or with
  // kUnavailable at the timeout, or when too many calls are waiting. The request may then have taken effect.
  void call(GroupId group, Method method, std::string request, Runtime::Reply reply,
            CallOptions options = {});

  // Empty if none is known.
  Address leader(GroupId group) const;

 private:
  struct Call {
    Method method = 0;
    std::string request;
    Runtime::Reply reply;
    Nanos deadline = 0;
    Nanos patience = 0;
    Nanos sent_at = 0;
    Address sent_to;  // Empty while it waits to be sent again.
    uint64_t attempt = 0;
  };
  struct Route {
    Addresses given;    // By set_members.
    Addresses learned;  // From the replicas.
    Address leader;
    Term term = 0;
    Nanos heard_at = kLongAgo;
    Nanos next_search = kLongAgo;
    int searches = 0;  // Since the leader last answered.
    size_t next_member = 0;
    bool doubted = false;  // A call to the leader has failed since the last review.
    Nanos review_at = kForever;
    std::string last_failure;
    std::map<uint64_t, Call> calls;
  };

  void send(GroupId group, uint64_t id, Call& call);
  void on_reply(GroupId group, uint64_t id, uint64_t attempt, const Address& from, Result<std::string> reply);
  static void finish(Route& route, uint64_t id, Result<std::string> result);
  void watch(GroupId group, Nanos delay);
  void review(GroupId group);
  void search(GroupId group);
  void follow_hint(GroupId group, const Address& from, const std::string& bytes);
  Address next_member(Route& route);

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
