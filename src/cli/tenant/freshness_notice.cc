#include "cli/tenant/freshness_notice.h"

#include "base/text.h"
#include "ledger/protocol.h"
#include "os/clock.h"

namespace cw::cli {

std::string describe_freshness(Nanos complete_at, Nanos now) {
  if (complete_at == kLongAgo)
    return "BEHIND: it is not known how far the verdicts are complete, so some may be missing";
  const std::string age = format_duration((now - complete_at) / kMillisecond * kMillisecond);
  return ledger::is_behind(complete_at, now)
             ? fmt::format("BEHIND: verdicts are complete only up to {} ago", age)
             : fmt::format("current: verdicts are complete up to {} ago", age);
}

FreshnessNotice::FreshnessNotice() : watcher_([this](const std::stop_token& stop) { watch(stop); }) {}

void FreshnessNotice::complete_at(Nanos moment) {
  const std::scoped_lock lock(mutex_);
  const Nanos now = io::monotonic_now();
  complete_at_ = moment;
  tell(ledger::is_behind(moment, now), describe_freshness(moment, now));
  changed_.notify_one();
}

void FreshnessNotice::cut_off(std::string_view why) {
  const std::scoped_lock lock(mutex_);
  tell(true, fmt::format("BEHIND: hearing nothing ({}); trying again", why));
}

void FreshnessNotice::watch(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return behind_ == false; }) && !stop.stop_requested()) {
    const Nanos now = io::monotonic_now();
    const Nanos moment = complete_at_;
    if (ledger::is_behind(moment, now)) tell(true, describe_freshness(moment, now));
    changed_.wait_for(lock, stop, std::chrono::nanoseconds(moment + ledger::kBehindAfter - now),
                      [&] { return complete_at_ != moment; });
  }
}

void FreshnessNotice::tell(bool behind, std::string_view message) {
  if (std::exchange(behind_, behind) != behind) fmt::print(stderr, "{}\n", message);
}

}  // namespace cw::cli
