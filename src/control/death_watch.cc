#include "control/death_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/protocol.h"
#include "control/replica_plan.h"

namespace cw::control {
namespace {

// When many verifiers fall silent together, the controller's own links are the likelier fault.
constexpr size_t kFewVerifiers = 3;
constexpr Nanos kMassSilenceLimit = 4 * kSecond;

// One slow replica silences hundreds. Moving their chains would cost the ledger nodes thousands of handshakes
// and claims, and so silence more.
constexpr Nanos kLimitForEachSuspect = 10 * kMillisecond;

// When a large cluster starts, its verifiers take many seconds to get through the replicas' handshakes, which
// also delay the heartbeats of those that have.
constexpr Nanos kArrivalWindow = 2 * kSecond;
constexpr Nanos kArrivalLimit = 60 * kSecond;
// The same happens when many get their first chains. By this time a handshake has ended, or has failed.
constexpr Nanos kTimeToConnect = 10 * kSecond;

constexpr Nanos kProbeAfter = 675 * kMillisecond;  // By then a stall of its relay would have shown.
constexpr Nanos kProbeTimeout = 400 * kMillisecond;
constexpr size_t kMostProbed = 128;  // Each costs a handshake, and a crowd gets time without them.

// A verifier that answers is given time to find another replica, but it is of no use if it never does.
constexpr Nanos kLimitIfItAnswers = 3 * kSecond;
// One that saves verdicts is of use, until its chains' settings change.
constexpr Nanos kLimitIfItReports = 20 * kSecond;
constexpr Nanos kAskLeadersEvery = 200 * kMillisecond;

}  // namespace

void DeathWatch::expect_connections(size_t verifiers, Nanos now) {
  const Nanos more = static_cast<Nanos>(verifiers) * kLimitForEachSuspect;
  connecting_until_ = std::min(std::max(connecting_until_, now) + more, now + kTimeToConnect);
}

bool DeathWatch::still_arriving(Nanos now) const {
  static_assert(kFewVerifiers < Roster::kArrivalsKept);
  return now < connecting_until_ || roster_.arrivals_after(now - kArrivalWindow) > kFewVerifiers;
}

// A silence grows no faster than time passes, so most verifiers need no look.
std::map<std::string, Nanos> DeathWatch::find_overdue(const ClusterState& state, Nanos now) {
  if (std::exchange(listed_at_, state.nodes_revision()) != state.nodes_revision()) {
    due_.clear();
    for (const std::string& name : state.verifiers()) due_.emplace_back(now, name);
  }
  std::map<std::string, Nanos> overdue;
  for (auto& [due, name] : due_) {
    if (now < due) continue;
    const Nanos silence = roster_.silence(name, now);
    due = now + kProbeAfter - silence;
    if (silence > kProbeAfter && !state.work(name).chains.empty()) overdue.emplace(name, silence);
  }
  return overdue;
}

Nanos DeathWatch::silence_limit(const ClusterState& state, Nanos now) const {
  size_t overdue = 0;
  Nanos crowd_limit = 0;
  for (const std::string& name : state.verifiers()) {
    // Heartbeats are spread over their period, so count those that are about to pass the limit too, and those
    // that have only just come back.
    if (roster_.steady(name, now, kSilenceLimit)) continue;
    if (roster_.silence(name, now) <= kMassSilenceLimit) ++overdue;
    if (!state.work(name).chains.empty()) crowd_limit += kLimitForEachSuspect;
  }
  const bool mass = overdue > std::max(kFewVerifiers, state.verifiers().size() / 3);
  return std::clamp(crowd_limit, mass ? kMassSilenceLimit : kSilenceLimit, kArrivalLimit);
}

std::set<std::string> DeathWatch::find_dead(const ClusterState& state, Nanos now) {
  const std::map<std::string, Nanos> overdue = find_overdue(state, now);
  std::erase_if(probes_, [&](const auto& probe) { return !overdue.contains(probe.first); });
  if (overdue.empty()) return {};

  const bool arriving = still_arriving(now);
  // That takes a look at every verifier, and matters only if one may be dead.
  const bool any_may_be_dead = std::ranges::any_of(
      overdue, [&](const auto& each) { return each.second > kSilenceLimit || probes_[each.first].refused; });
  const Nanos present_limit = any_may_be_dead && !arriving ? silence_limit(state, now) : kSilenceLimit;
  std::set<std::string> dead;
  for (const auto& [name, silence] : overdue) {
    Probe& probe = probes_[name];
    // The last of a crowd have had no probe, so when the others are back or emptied they still get their
    // time.
    probe.limit = std::max(present_limit, std::min(probe.limit, silence + kLimitIfItAnswers));
    const Nanos limit = arriving ? kArrivalLimit : probe.limit;
    // One that this leader has never heard may just not have started yet.
    const bool gone = probe.refused && limit == kSilenceLimit && roster_.find(name) != nullptr;
    const bool answers = probe.answered_at >= now - 2 * kProbeTimeout;
    const bool reports = probe.reporting_at >= now - 2 * kAskLeadersEvery;
    const bool missed = !arriving && probe.missed_at >= now - 2 * kAskLeadersEvery;
    if (gone || silence > std::max({missed ? std::min(limit, kConfirmedSilenceLimit) : limit,
                                    answers ? kLimitIfItAnswers : 0, reports ? kLimitIfItReports : 0})) {
      spdlog::info("{} has been silent for {} ms{}", name, silence / kMillisecond,
                   gone     ? ", and refuses connections"
                   : missed ? ", and its verdict group misses it too"
                            : "");
      dead.insert(name);
    } else if (overdue.size() <= kMostProbed && !probe.out && now >= probe.sent_at + kProbeTimeout) {
      send_probe(state.node(name)->spec(), now);
    }
  }
  if (now >= next_question_) ask_leaders(state, now);
  return dead;
}

// A leader knows only which server a report came from, so it is not asked of one that has another verifier
// up.
void DeathWatch::ask_leaders(const ClusterState& state, Nanos now) {
  next_question_ = now + kAskLeadersEvery;
  const auto is_overdue = [this](const std::string* name) { return probes_.contains(*name); };
  std::map<uint32_t, std::multimap<std::string, std::string>> suspects;  // By group and server.
  for (const auto& [name, probe] : probes_) {
    const ClusterState::Work& work = state.work(name);
    if (std::ranges::all_of(state.verifiers_on(work.host), is_overdue))
      suspects[state.placing(*work.chains.begin()).group].emplace(state.node(name)->spec().host(), name);
  }
  for (auto& [group, verifiers] : suspects) {
    const Leader leader = leader_of(state.groups().at(group), roster_, now);
    const pb::NodeRecord* asked = state.node(leader.node);
    if (asked == nullptr) continue;
    pb::Silences question;
    question.set_group(group);
    for (const auto& [server, name] : verifiers) question.add_silent(server);
    const auto note = [this, now, verifiers = std::move(verifiers)](const auto& servers,
                                                                    Nanos Probe::* when) {
      for (const std::string& server : servers) {
        for (auto [at, end] = verifiers.equal_range(server); at != end; ++at) {
          if (const auto probe = probes_.find(at->second); probe != probes_.end()) probe->second.*when = now;
        }
      }
    };
    call<pb::Silences>(runtime_, asked->spec().rpc_address(), kSilences, question, kProbeTimeout,
                       [note](const Result<pb::Silences>& answer) {
                         if (!answer) return;
                         note(answer->reporting(), &Probe::reporting_at);
                         note(answer->silent(), &Probe::missed_at);
                       });
  }
}

// A call fails well before its timeout only if the machine says that no process listens there.
void DeathWatch::send_probe(const pb::NodeSpec& verifier, Nanos now) {
  Probe& sent = probes_[verifier.name()];
  sent.sent_at = now;
  sent.out = true;
  runtime_.call(verifier.rpc_address(), kProbe, {}, kProbeTimeout,
                [this, name = verifier.name(), now](const Result<std::string>& answer) {
                  const auto found = probes_.find(name);
                  if (found == probes_.end() || found->second.sent_at != now) return;
                  Probe& probe = found->second;
                  const bool answered = answer || answer.error().code != Code::kUnavailable;
                  probe.out = false;
                  probe.refused = !answered && runtime_.now() - now < kProbeTimeout / 2;
                  if (answered) probe.answered_at = runtime_.now();
                });
}

}  // namespace cw::control
