#include "control/trust_relay.h"

namespace cw::control {
namespace {

constexpr Nanos kAskAfter = 5 * kSecond;
constexpr Nanos kTrustTimeout = 2 * kSecond;

}  // namespace

void serve_trust(Runtime& runtime, const Directory& directory) {
  runtime.serve(kTrust, [&](const std::string&, const Runtime::Reply& reply) {
    if (directory.trust_as_of() < runtime.now() - kTrustLease)
      return reply(fail(Code::kUnavailable, "it is out of touch with group 0"));
    pb::TrustNews news;
    directory.trust().tell(0, *news.mutable_update());
    news.mutable_update()->clear_certificate_time();
    news.set_age(runtime.now() - directory.trust_as_of());
    reply(news.SerializeAsString());
  });
}

void ask_peers_for_trust(Runtime& runtime, const raft::Host& host, Agent& agent) {
  const Nanos now = runtime.now();
  if (agent.directory().trust_as_of() >= now - kAskAfter) return;
  for (const raft::GroupId group : host.groups()) {
    const auto status = host.status(group);
    if (!status || !status->leading) continue;
    const raft::MemberStatus& peer = status->members[runtime.random() % status->members.size()];
    if (!peer.reachable || peer.address == agent.self().rpc_address()) continue;
    call<pb::TrustNews>(runtime, peer.address, kTrust, pb::TrustNews(), kTrustTimeout,
                        [&agent, now](const Result<pb::TrustNews>& news) {
                          if (news) agent.hear_of_trust(news->update(), now - news->age());
                        });
  }
}

}  // namespace cw::control
