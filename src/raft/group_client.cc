#include "raft/group_client.h"

#include <algorithm>

#include "raft.pb.h"
#include "raft/framing.h"

namespace cw::raft {
namespace {

constexpr size_t kMaxCallsPerGroup = 100'000;
constexpr Nanos kReviewGap = 25 * kMillisecond;

// No follower stands for election sooner, so until then they would only name the same leader.
constexpr Nanos kLeaderPatience = (kElectionTicks + 2) * kTick;

constexpr ReplicaSearch::Pace kPace{
    .patience = 300 * kMillisecond, .least_pause = 60 * kMillisecond, .longest_pause = 300 * kMillisecond};
constexpr Nanos kFailureLasts = 7 * kSecond;  // Longer than a call.
constexpr Nanos kQuestionTimeout = 5 * kSecond;

// An informant that outlasts an election without naming a leader that answers may itself be cut off.
constexpr Nanos kInformantTerm = 750 * kMillisecond;

}  // namespace

GroupClient::Route::Route(GroupClient& client, GroupId group)
    : review(client.runtime_, [&client, group] { client.review(group); }), search(client.runtime_, kPace) {}

void GroupClient::set_members(GroupId group, const Addresses& members) { route_of(group).given = members; }

void GroupClient::call(GroupId group, Method method, std::string request, Runtime::Reply reply,
                       CallOptions options) {
  Route& route = route_of(group);
  if (route.calls.size() >= kMaxCallsPerGroup) {
    return runtime_.after(0, [group, reply = std::move(reply)] {
      reply(fail(Code::kUnavailable, "too many calls are waiting for group {}", group));
    });
  }
  const uint64_t id = next_id_++;
  Call& call = route.calls[id] = {.method = method,
                                  .request = framing::request(std::move(request), group),
                                  .reply = std::move(reply),
                                  .deadline = runtime_.now() + options.timeout};
  route.leader.empty() ? ask_who_leads(group) : send(group, id, call);
  // Most calls are answered long before the patience ends, and so need no review.
  const Nanos due =
      route.leader.empty() ? kLongAgo : std::min(route.owing_since + kLeaderPatience, call.deadline);
  route.review.ring_by(std::max(due, runtime_.now() + kReviewGap));
}

Address GroupClient::leader(GroupId group) const {
  const auto route = routes_.find(group);
  return route == routes_.end() ? Address() : route->second.leader;
}

Nanos GroupClient::failing_for(GroupId group) const {
  const auto route = routes_.find(group);
  if (route == routes_.end() || route->second.last_timeout < runtime_.now() - kFailureLasts) return 0;
  return runtime_.now() - route->second.first_timeout;
}

void GroupClient::send(GroupId group, uint64_t id, Call& call) {
  Route& route = route_of(group);
  const Address& to = route.leader;
  route.owing_since = std::min(route.owing_since, runtime_.now());
  call.out = true;
  runtime_.call(to, call.method, call.request, std::max(call.deadline - runtime_.now(), kReviewGap),
                [this, group, id, attempt = ++call.attempt, to](Result<std::string> reply) {
                  on_reply(group, id, attempt, to, std::move(reply));
                });
}

// A definite answer counts whichever attempt it is for.
void GroupClient::on_reply(GroupId group, uint64_t id, uint64_t attempt, const Address& from,
                           Result<std::string> reply) {
  Route& route = route_of(group);
  const auto call = route.calls.find(id);
  if (call == route.calls.end()) return;
  if (reply ? framing::take_kind(*reply, framing::Reply::kAnswer)
            : reply.error().code != Code::kUnavailable) {
    if (from == route.leader) {
      route.owing_since = route.calls.size() > 1 ? runtime_.now() : kForever;
      route.search.found();
    }
    route.last_timeout = kLongAgo;
    return finish(route, id, std::move(reply));
  }
  if (call->second.attempt != attempt) return;
  call->second.out = false;
  call->second.again_at = runtime_.now() + call->second.backoff.failed(runtime_);
  route.review.ring_within(kReviewGap);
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

void GroupClient::review(GroupId group) {
  Route& route = route_of(group);
  const Nanos now = runtime_.now();
  const bool worried = std::exchange(route.doubted, false) || route.leader.empty() ||
                       route.owing_since <= now - kLeaderPatience;
  std::vector<uint64_t> expired;
  for (auto& [id, call] : route.calls) {
    if (now >= call.deadline) {
      expired.push_back(id);
    } else if (!route.leader.empty() && !call.out && now >= call.again_at) {
      send(group, id, call);
    }
  }
  if (worried && !route.calls.empty()) ask_who_leads(group);
  if (route.calls.size() > expired.size()) route.review.ring_within(kReviewGap);
  for (const uint64_t id : expired) {
    if (std::exchange(route.last_timeout, now) < now - kFailureLasts) route.first_timeout = now;
    const std::string cause = route.last_failure.empty() ? "no leader answered" : route.last_failure;
    finish(route, id, fail(Code::kUnavailable, "group {} is unavailable: {}", group, cause));
  }
}

// A question that has gone unanswered stays open, since its answer is still of use.
void GroupClient::ask_who_leads(GroupId group) {
  Route& route = route_of(group);
  if (runtime_.now() < route.next_question) return;
  choose_informant(route);
  if (route.informant.empty()) {
    route.last_failure = "none of its replicas is known";
    return;
  }
  route.question_out = true;
  route.next_question = runtime_.now() + route.search.patience();
  runtime_.call(route.informant, kFindLeaderMethod, framing::request({}, group), kQuestionTimeout,
                [this, group, &route, member = route.informant,
                 question = ++route.questions](const Result<std::string>& hint) {
                  if (question == route.questions) {
                    route.question_out = false;
                    route.next_question = runtime_.now() + route.search.pause();
                    if (!hint) route.informant.clear();
                  }
                  if (!hint) {
                    route.last_failure = hint.error().message;
                    return;
                  }
                  route.search.answered();
                  follow_hint(group, member, *hint);
                });
}

// It keeps to one member, and so to one connection, for as long as that one may still be of help.
void GroupClient::choose_informant(Route& route) {
  const Nanos now = runtime_.now();
  if (route.search.began_at() == kForever) route.informant_until = now + kInformantTerm;
  if (route.question_out) route.search.timed_out();
  const bool useful = !route.question_out && now < route.informant_until;
  if (useful && !route.informant.empty() && route.informant != route.leader) return;
  Addresses members = route.given;
  for (const Address& member : route.learned) {
    if (std::ranges::find(members, member) == members.end()) members.push_back(member);
  }
  route.informant = route.search.next(members, route.leader);
  route.informant_until = now + kInformantTerm;
}

void GroupClient::follow_hint(GroupId group, const Address& from, const std::string& bytes) {
  Route& route = route_of(group);
  const auto hint = parse_message<pb::Hint>(bytes);
  if (!hint) return;
  // A replica is believed about itself even if its term has gone back, as it does with an old disk.
  if (from == route.leader && hint->leader() != from) route.leader.clear();
  if (hint->term() < route.term && !route.leader.empty()) return;
  if (hint->voters().empty() && from == route.informant) route.informant.clear();  // It is no member.
  if (!hint->voters().empty()) route.learned.assign(hint->voters().begin(), hint->voters().end());
  if (hint->leader().empty()) return;

  const bool changed = hint->leader() != route.leader || hint->term() != route.term;
  route.leader = hint->leader();
  route.term = hint->term();
  if (!changed) return;
  route.last_failure.clear();
  route.owing_since = kForever;
  for (auto& [id, call] : route.calls) send(group, id, call);
}

}  // namespace cw::raft
