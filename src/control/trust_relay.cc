#include "control/trust_relay.h"

#include <spdlog/spdlog.h>

namespace cw::control {
namespace {

constexpr Nanos kInTouchFor = 1500 * kMillisecond;  // Two syncs that are held, and a margin.
constexpr Nanos kTrustTimeout = 2 * kSecond;
// After an election in group 0 the nodes find its leader one by one, which is no reason to hand over.
constexpr Nanos kLeadOfAPeer = 750 * kMillisecond;

bool is_in_touch(const Agent& agent, Nanos now) { return agent.synced_at() >= now - kInTouchFor; }

}  // namespace

TrustRelay::TrustRelay(Runtime& runtime, raft::Host& host, Agent& agent)
    : runtime_(runtime), host_(host), agent_(agent) {
  serve<pb::TrustNews, pb::TrustNews>(runtime, kTrust,
                                      [this](const pb::TrustNews& asked, const auto& answer) {
                                        answer(news_since(asked.update().revision()));
                                      });
}

Result<pb::TrustNews> TrustRelay::news_since(uint64_t revision) const {
  const Directory& directory = agent_.directory();
  const Nanos now = runtime_.now();
  if (directory.trust_as_of() < now - kTrustLease)
    return fail(Code::kUnavailable, "it is out of touch with group 0");
  pb::TrustNews news;
  directory.trust().tell(revision, *news.mutable_update());
  news.mutable_update()->clear_certificate_time();
  news.set_age(now - directory.trust_as_of());
  news.set_can_lead(is_in_touch(agent_, now) && !directory.is_draining(agent_.self().name()));
  return news;
}

void TrustRelay::tick() {
  const Nanos now = runtime_.now();
  if (is_in_touch(agent_, now)) return;
  pb::TrustNews question;
  question.mutable_update()->set_revision(agent_.directory().revision());
  for (const raft::GroupId group : host_.groups()) {
    const auto status = host_.status(group);
    if (!status || !status->leading) continue;
    const raft::MemberStatus& peer = status->members[runtime_.random() % status->members.size()];
    if (!peer.reachable || peer.address == agent_.self().rpc_address()) continue;
    call<pb::TrustNews>(runtime_, peer.address, kTrust, question, kTrustTimeout,
                        [this, group, address = peer.address, now](const Result<pb::TrustNews>& news) {
                          if (news) hear(group, address, *news, now);
                        });
  }
}

void TrustRelay::hear(raft::GroupId group, const raft::Address& peer, const pb::TrustNews& news,
                      Nanos asked_at) {
  agent_.hear_of_trust(news.update(), asked_at - news.age());
  if (!news.can_lead() || group == kControlGroup || is_in_touch(agent_, runtime_.now())) return;
  if (passed_at_ <= agent_.synced_at()) passed_at_ = runtime_.now();
  if (asked_at < passed_at_ + kLeadOfAPeer || !host_.transfer_leadership(group, peer)) return;
  spdlog::warn("{}: out of touch with group 0, so it asks {} to lead group {}", agent_.self().name(), peer,
               group);
}

}  // namespace cw::control
