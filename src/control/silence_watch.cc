#include "control/silence_watch.h"

#include "control/roster.h"

namespace cw::control {
namespace {

constexpr Nanos kWatchStall = kSecond;  // After a longer gap between ticks, reports may be unread.

// When a zone is lost, thousands look for new leaders at once, and some take 7 s.
constexpr Nanos kTimeToBeFound = 8 * kSecond;

}  // namespace

SilenceWatch::SilenceWatch(Runtime& runtime, const raft::Host& host) : runtime_(runtime), host_(host) {
  serve<pb::Silences, pb::Silences>(
      runtime_, kSilences,
      [this](const pb::Silences& question, const auto& reply) { reply(answer(question)); });
}

void SilenceWatch::hear(raft::GroupId group, const std::string& server) {
  if (const auto led = led_.find(group); led != led_.end()) led->second.heard_at[server] = runtime_.now();
}

void SilenceWatch::tick() {
  const Nanos now = runtime_.now();
  if (std::exchange(ticked_at_, now) < now - kWatchStall) led_.clear();
  std::erase_if(led_, [&](const auto& led) { return !host_.leads(led.first); });
  for (const raft::GroupId group : host_.groups()) {
    if (host_.leads(group)) led_.try_emplace(group, Led{now});
  }
}

// A leader counts only the time for which it has listened. If it misses more servers than it hears, its own
// links are the likelier fault, and it accuses none.
pb::Silences SilenceWatch::answer(const pb::Silences& question) const {
  const Nanos now = runtime_.now();
  pb::Silences answer;
  const auto found = led_.find(question.group());
  if (found == led_.end() || ticked_at_ < now - kWatchStall) return answer;
  const Led& led = found->second;
  const auto is_recent = [&](const auto& heard) { return heard.second > now - kReportingWithin; };
  for (const std::string& server : question.silent()) {
    const auto heard = led.heard_at.find(server);
    if (heard != led.heard_at.end() && is_recent(*heard)) answer.add_reporting(server);
    if (heard == led.heard_at.end() ? led.listening_since < now - kTimeToBeFound
                                    : heard->second < now - kConfirmedSilenceLimit)
      answer.add_silent(server);
  }
  if (answer.silent_size() > std::ranges::count_if(led.heard_at, is_recent)) answer.clear_silent();
  return answer;
}

}  // namespace cw::control
