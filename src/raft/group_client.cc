#include "raft/group_client.h"

#include <algorithm>

#include "raft.pb.h"
#include "raft/framing.h"

namespace cw::raft {
namespace {

constexpr size_t kMaxCallsPerGroup = 100'000;
constexpr Nanos kReviewGap = 25 * kMillisecond;
constexpr Nanos kSearchTimeout = kSecond;

// One member is asked at a time: often while an election may be under way, and then seldom, so that
// thousands of clients do not swamp a group that is trying to recover.
constexpr int kEagerSearches = 30;
constexpr Nanos kEagerSearchGap = 50 * kMillisecond;
constexpr Nanos kSlowSearchGap = 200 * kMillisecond;

// Between a call's attempts at one leader. A new leader is tried at once.
Nanos retry_gap(uint64_t attempts) {
  return kReviewGap * static_cast<Nanos>(std::min<uint64_t>(attempts, 10));
}

}  // namespace

void GroupClient::set_members(GroupId group, const Addresses& members) { routes_[group].given = members; }

void GroupClient::call(GroupId group, Method method, std::string request, Runtime::Reply reply,
                       CallOptions options) {
  Route& route = routes_[group];
  if (route.calls.size() >= kMaxCallsPerGroup) {
    return runtime_.after(0, [group, reply = std::move(reply)] {
      reply(fail(Code::kUnavailable, "too many calls are waiting for group {}", group));
    });
  }
  const uint64_t id = next_id_++;
  Call& call = route.calls[id] = {.method = method,
                                  .request = framing::request(std::move(request), group),
                                  .reply = std::move(reply),
                                  .deadline = runtime_.now() + options.timeout,
                                  .patience = options.patience};
  if (route.leader.empty()) {
    search(group);
  } else {
    send(group, id, call);
  }
  watch(group,
        route.leader.empty() ? kReviewGap : std::min(options.patience, options.timeout) + kMillisecond);
}

Address GroupClient::leader(GroupId group) const {
  const auto route = routes_.find(group);
  return route == routes_.end() ? Address() : route->second.leader;
}

void GroupClient::send(GroupId group, uint64_t id, Call& call) {
  call.sent_to = routes_[group].leader;
  call.sent_at = runtime_.now();
  runtime_.call(call.sent_to, call.method, call.request, std::max(call.deadline - call.sent_at, kReviewGap),
                [this, group, id, attempt = ++call.attempt, to = call.sent_to](Result<std::string> reply) {
                  on_reply(group, id, attempt, to, std::move(reply));
                });
}

// A definite answer counts whichever attempt it is for.
void GroupClient::on_reply(GroupId group, uint64_t id, uint64_t attempt, const Address& from,
                           Result<std::string> reply) {
  Route& route = routes_[group];
  const auto call = route.calls.find(id);
  if (call == route.calls.end()) return;
  if (reply ? framing::take_kind(*reply, framing::Reply::kAnswer)
            : reply.error().code != Code::kUnavailable) {
    if (from == route.leader) {
      route.heard_at = runtime_.now();
      route.searches = 0;
    }
    return finish(route, id, std::move(reply));
  }
  if (call->second.attempt != attempt) return;
  call->second.sent_to.clear();
  watch(group, kReviewGap);
  if (!reply) route.last_failure = reply.error().message;
  if (reply && framing::take_kind(*reply, framing::Reply::kHint)) {
    follow_hint(group, from, *reply);
  } else if (from == route.leader) {
    route.doubted = true;
  }
}

void GroupClient::finish(Route& route, uint64_t id, Result<std::string> result) {
  const Runtime::Reply reply = std::move(route.calls.extract(id).mapped().reply);
  reply(std::move(result));
}

// Most calls are answered long before their patience ends, and so need no review.
void GroupClient::watch(GroupId group, Nanos delay) {
  Route& route = routes_[group];
  const Nanos time = runtime_.now() + delay;
  if (time >= route.review_at) return;
  route.review_at = time;
  runtime_.after(delay, [this, group, time, &route] {
    if (route.review_at != time) return;
    route.review_at = kForever;
    review(group);
    if (!route.calls.empty()) watch(group, kReviewGap);
  });
}

void GroupClient::review(GroupId group) {
  Route& route = routes_[group];
  const Nanos now = runtime_.now();
  bool worried = std::exchange(route.doubted, false);
  std::vector<uint64_t> expired;
  for (auto& [id, call] : route.calls) {
    if (now >= call.deadline) {
      expired.push_back(id);
    } else if (route.leader.empty()) {
      worried = true;
    } else if (call.sent_to.empty()) {
      if (now - call.sent_at >= retry_gap(call.attempt)) send(group, id, call);
      worried |= now - route.heard_at > call.patience;
    } else {
      worried |= now - std::max(call.sent_at, route.heard_at) > call.patience;
    }
  }
  if (worried) search(group);
  for (const uint64_t id : expired) {
    const std::string cause = route.last_failure.empty() ? "no leader answered" : route.last_failure;
    finish(route, id, fail(Code::kUnavailable, "group {} is unavailable: {}", group, cause));
  }
}

void GroupClient::search(GroupId group) {
  Route& route = routes_[group];
  if (runtime_.now() < route.next_search) return;
  const Address member = next_member(route);
  if (member.empty()) {
    route.last_failure = "none of its replicas is known";
    return;
  }
  route.searches = std::min(route.searches + 1, kEagerSearches);
  route.next_search = runtime_.now() + (route.searches < kEagerSearches ? kEagerSearchGap : kSlowSearchGap);
  runtime_.call(member, kFindLeaderMethod, framing::request({}, group), kSearchTimeout,
                [this, group, member](const Result<std::string>& hint) {
                  if (hint) return follow_hint(group, member, *hint);
                  routes_[group].last_failure = hint.error().message;
                });
}

void GroupClient::follow_hint(GroupId group, const Address& from, const std::string& bytes) {
  Route& route = routes_[group];
  const auto hint = parse_message<pb::Hint>(bytes);
  if (!hint) return;
  // A replica is believed about itself even if its term has gone back, as it does with an old disk.
  if (from == route.leader && hint->leader() != from) route.leader.clear();
  if (hint->term() < route.term && !route.leader.empty()) return;
  if (!hint->voters().empty()) route.learned.assign(hint->voters().begin(), hint->voters().end());
  if (hint->leader().empty()) return;

  const bool changed = hint->leader() != route.leader || hint->term() != route.term;
  route.leader = hint->leader();
  route.term = hint->term();
  if (!changed) return;
  route.last_failure.clear();
  for (auto& [id, call] : route.calls) send(group, id, call);
}

Address GroupClient::next_member(Route& route) {
  Addresses members = route.given;
  for (const Address& member : route.learned) {
    if (std::ranges::find(members, member) == members.end()) members.push_back(member);
  }
  if (members.size() > 1) std::erase(members, route.leader);
  if (members.empty()) return {};
  if (route.next_member == 0) route.next_member = runtime_.random() >> 32;
  return members[route.next_member++ % members.size()];
}

}  // namespace cw::raft
