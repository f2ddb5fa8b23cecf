#include "access/report_check.h"

namespace cw::node {
namespace {

constexpr Nanos kKeptFor = 600 * kSecond;

// The lists go in pairs. A report in which they do not is passed over later.
void keep_owned(auto& chains, auto& values, const auto& is_owned) {
  if (chains.size() != values.size()) return;
  int kept = 0;
  for (int i = 0; i < chains.size(); ++i) {
    if (!is_owned(chains[i])) continue;
    chains[kept] = chains[i];
    values[kept++] = values[i];
  }
  chains.Truncate(kept);
  values.Truncate(kept);
}

}  // namespace

Status ReportCheck::cut_down(const std::string& server, pb::FreshnessReport& report,
                             const ledger::Machine& machine, Nanos now) {
  std::map<uint64_t, Nanos>& lives = heard_at_[server];
  if (!lives.contains(report.owner())) {
    std::erase_if(lives, [&](const auto& life) { return now - life.second > kKeptFor; });
    if (lives.size() == kMostLives)
      return fail(Code::kLimit, "the verifiers of server '{}' have started too often", server);
  }
  lives[report.owner()] = now;

  // A verifier reports a chain only once its claim is answered, so every later leader has applied that.
  const auto is_owned = [&](ChainId chain) { return machine.chain(chain).head().owner() == report.owner(); };
  // One that a late claim has displaced stays in the roster, so that its verifier is told.
  const auto was_owned = [&](ChainId chain) {
    return is_owned(chain) ||
           std::ranges::count(machine.chain(chain).head().former_owners(), report.owner()) > 0;
  };
  if (report.has_roster())
    keep_owned(*report.mutable_roster()->mutable_chains(), *report.mutable_roster()->mutable_epochs(),
               was_owned);
  keep_owned(*report.mutable_late_chains(), *report.mutable_late_ages(), is_owned);
  return {};
}

}  // namespace cw::node
