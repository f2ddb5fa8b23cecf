#include "access/pull_gate.h"

#include "access/identity.h"
#include "base/rehearsal.h"
#include "tap/pull_service.h"

namespace cw::node {
namespace {

// For each node of a server. A verifier uses one at a time, and leaves it behind after any failure.
constexpr int kSessionsForANode = 2;

// Two sweeps missed, and well before the controller gives the verifier up.
constexpr Nanos kSilence = 700 * kMillisecond;

}  // namespace

PullGate::PullGate(GatedRuntime& runtime, const control::Directory& directory,
                   std::function<void()> expect_news)
    : runtime_(runtime),
      directory_(directory),
      expect_news_(std::move(expect_news)),
      gate_(runtime, directory) {
  gate_.inspect(tap::kPull, std::bind_front(&PullGate::inspect, this));
}

void PullGate::inspect(const pb::Identity& caller, const std::string& request, Runtime::Reply reply,
                       const Runtime::Handler& handler) {
  // The verifier may hear of a new edition first, so the answer takes the form of the pull.
  const Edition edition = rehearsal::edition_of(request, runtime_.editions());
  Result<tap::Pull> pull = tap::decode_pull(rehearsal::from_edition(edition, request));
  const Result<Session*> session = pull ? session_for(caller, *pull) : pull.error();
  if (!session) return reply(session.error());

  // After any failure, the tap's cursors may differ from this record of them.
  const auto finish = [this, edition, id = pull->session,
                       reply = std::move(reply)](Result<std::string> answer) {
    if (!answer) sessions_.erase(id);
    if (answer) answer = rehearsal::in_edition(edition, std::move(*answer));
    reply(std::move(answer));
  };
  // A verifier subscribes anew when a chain's settings change. A new owner may have later ones from the
  // start.
  const bool begins_anew = std::ranges::any_of(pull->subscribe, [&](const tap::Subscribe& wanted) {
    const pb::ChainRecord* known = directory_.find_chain(wanted.key.chain);
    const bool names_version = known != nullptr && wanted.settings_version != UINT32_MAX;
    return !pull->unsubscribe.empty() ||
           (names_version && known->chain().version() < wanted.settings_version);
  });
  if (const Status held = hold_to_own_chains(caller, **session, *pull); !held) return finish(held.error());
  if (begins_anew || !(*session)->withheld.empty()) expect_news_();
  handler(tap::encode(*pull), finish);
}

Result<PullGate::Session*> PullGate::session_for(const pb::Identity& caller, const tap::Pull& pull) {
  const Nanos now = runtime_.now();
  if (pull.sequence == 0 && !sessions_.contains(pull.session)) {
    const auto is_callers = [&](const auto& chain) { return owns(caller, chain.first); };
    if (std::ranges::none_of(directory_.chains(), is_callers) &&
        std::ranges::none_of(directory_.left(), is_callers)) {
      expect_news_();
      return fail(Code::kDenied, "server '{}' verifies none of this tap's chains", caller.server());
    }
    std::erase_if(sessions_,
                  [&](const auto& open) { return now - open.second.last_used > tap::kSessionLife; });
    std::multimap<Nanos, uint64_t> own;
    for (const auto& [id, open] : sessions_) {
      if (open.server == caller.server()) own.emplace(open.last_used, id);
    }
    if (std::ssize(own) > kSessionsForANode * caller.nodes_size()) sessions_.erase(own.begin()->second);
    sessions_[pull.session].server = caller.server();
  }
  const auto found = sessions_.find(pull.session);
  if (found == sessions_.end() || found->second.server != caller.server() ||
      found->second.next_sequence != pull.sequence) {
    return fail(Code::kConflict, "the tap does not know this session, or the pull is out of turn");
  }
  ++found->second.next_sequence;
  found->second.last_used = now;
  found->second.missed = false;
  silence_alarm_.ring_within(kSilence);
  return &found->second;
}

Status PullGate::hold_to_own_chains(const pb::Identity& caller, Session& session, tap::Pull& pull) const {
  const auto is_anothers = [&](ChainId chain) { return !owns(caller, chain); };
  for (const tap::LogKey& key : pull.unsubscribe) {
    session.granted.erase(key);
    session.withheld.erase(key);
  }
  const bool revised = std::exchange(session.revision, directory_.revision()) != directory_.revision();
  const auto was_moved = [&](const tap::LogKey& key) {
    return directory_.reader_of(key.chain) != nullptr && is_anothers(key.chain);
  };
  if (revised && std::ranges::any_of(session.granted, was_moved)) {
    return fail(Code::kConflict, "a chain of this session has moved to another verifier");
  }

  const bool subscribes = !pull.subscribe.empty();
  for (const tap::Subscribe& wanted : std::exchange(pull.subscribe, {}))
    session.withheld[wanted.key] = wanted;
  if (session.withheld.size() > tap::kMaxSubscriptions) {
    return fail(Code::kLimit, "a session may subscribe to {} logs at most", tap::kMaxSubscriptions);
  }
  for (auto next = session.withheld.begin(); (revised || subscribes) && next != session.withheld.end();) {
    const auto wanted = next++;
    if (is_anothers(wanted->first.chain)) continue;
    session.granted.insert(wanted->first);
    pull.subscribe.push_back(session.withheld.extract(wanted).mapped());
  }

  std::erase_if(pull.release, [&](const tap::Release& release) { return is_anothers(release.key.chain); });
  std::erase_if(pull.reports, [&](const tap::TimingReport& report) { return is_anothers(report.chain); });
  std::erase_if(pull.limits, [&](const tap::PathLimits& limits) { return is_anothers(limits.chain); });
  std::erase_if(pull.orders, [&](const tap::ShedOrder& order) { return is_anothers(order.chain); });
  // Every question must get an answer. No chain has the id 0, so the tap says that it has nothing.
  for (tap::Question& question : pull.questions) {
    if (is_anothers(question.key.chain)) question.key.chain = 0;
  }
  return {};
}

void PullGate::look_for_silence() {
  for (auto& [id, session] : sessions_) {
    if (session.last_used + kSilence > runtime_.now()) {
      silence_alarm_.ring_by(session.last_used + kSilence);
    } else if (!std::exchange(session.missed, true)) {
      expect_news_();
    }
  }
}

bool PullGate::owns(const pb::Identity& caller, ChainId chain) const {
  const std::string* reader = directory_.reader_of(chain);
  return reader != nullptr && find_node(caller, *reader, pb::NodeSpec::VERIFIER) != nullptr;
}

}  // namespace cw::node
