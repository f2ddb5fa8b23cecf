#include "lab/live/summary.h"

#include <fmt/format.h>

namespace cw::lab {
namespace {

using Figures = nlohmann::ordered_json;

// Around a fault.
constexpr int kSecondsBefore = 4;
constexpr int kSecondsToNotice = 4;  // A reader is behind 2 s after its verdicts stop.
constexpr int kSecondsAfter = 10;

template <typename T>
T sum(const T& a, const T& b) {
  nlohmann::json total = a;
  add_up(total, b);
  return total.get<T>();
}

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }
double rounded(double value, double places) {
  return std::round(value * std::pow(10, places)) / std::pow(10, places);
}
double share(double part, double whole) { return std::floor(ratio(part, whole) * 1e6) / 1e6; }
double millis(Nanos time) { return rounded(static_cast<double>(time) / kMillisecond, 1); }

Figures coverage_figures(const Tally& tally, double seconds) {
  const auto verdicts = static_cast<double>(tally.verdict_delay.count());
  return {{"offered_pps", std::llround(ratio(tally.offered, seconds))},
          {"timely_coverage", share(tally.timely, tally.offered)},
          {"timely_coverage_by_connection", share(tally.timely_connections, tally.connections)},
          {"timely_coverage_by_chain", share(tally.chain_coverage_sum, tally.chains)},
          {"chains_with_traffic", tally.chains},
          {"chains_covered_95", tally.covered_chains},
          {"chains_50pps", tally.busy_chains},
          {"chains_50pps_covered_95", tally.covered_busy_chains},
          {"packets_by_outcome", tally.outcomes},
          {"verdicts_per_s", std::llround(ratio(verdicts, seconds))},
          {"verdicts_within_2s", share(verdicts - tally.late_verdicts, verdicts)},
          {"verdict_delay_p50_ms", millis(tally.verdict_delay.quantile(0.5))},
          {"verdict_delay_p90_ms", millis(tally.verdict_delay.quantile(0.9))},
          {"verdict_delay_p99_ms", millis(tally.verdict_delay.quantile(0.99))},
          {"verdict_delay_50pps_p99_ms", millis(tally.fast_verdict_delay.quantile(0.99))},
          {"verdict_delay_max_ms", millis(tally.verdict_delay.quantile(1))},
          {"verdict_delay_from_first_p99_ms", millis(tally.delay_from_first.quantile(0.99))},
          {"added_delay_p50_us", tally.added_delay.quantile(0.5) / kMicrosecond},
          {"added_delay_p99_us", tally.added_delay.quantile(0.99) / kMicrosecond},
          {"added_delay_p999_us", tally.added_delay.quantile(0.999) / kMicrosecond},
          {"path_delay_p50_us", tally.path_delay.quantile(0.5) / kMicrosecond},
          {"path_delay_p99_us", tally.path_delay.quantile(0.99) / kMicrosecond},
          {"path_jitter_us",
           (tally.path_delay.quantile(0.8413) - tally.path_delay.quantile(0.1587)) / 2 / kMicrosecond},
          {"behind_spells", tally.behind.count()},
          {"behind_p50_ms", millis(tally.behind.quantile(0.5))},
          {"behind_max_ms", millis(tally.behind.quantile(1))},
          {"wrong_verdicts", tally.wrong()},
          {"verdicts_lost", tally.lost()},
          {"unjudged_packets", tally.unjudged}};
}

Figures tampering_figures(const Tally& tally) {
  Figures kinds = Figures::object();
  const auto count = [](const Counts& counts, const std::string& kind) {
    return counts.contains(kind) ? counts.at(kind) : 0;
  };
  for (const auto& [kind, done] : tally.tamperings) {
    kinds[kind] = {
        {"done", done}, {"reported", count(tally.reported, kind)}, {"excused", count(tally.excused, kind)}};
  }
  return {{"blocks", tally.blocks},           {"kinds", kinds},
          {"oddities", tally.oddities},       {"lost_by_taps", tally.lost_by_taps},
          {"lost_by_lab", tally.lost_by_lab}, {"shared_tags", tally.shared_tags},
          {"checked", tally.checked},         {"violations", tally.violations},
          {"examples", tally.examples}};
}

// `tally` must be of all the chains that those costs paid for.
Figures cost_figures(const Costs& costs, const Tally& tally, double seconds) {
  double cpu = 0;
  Figures cores = Figures::object();
  for (const auto& [role, used] : costs.cpu_seconds) {
    cpu += used;
    cores[role] = rounded(ratio(used, seconds), 3);
  }
  Figures busiest = Figures::object();
  for (const auto& [role, used] : costs.most_cpu_seconds) busiest[role] = rounded(ratio(used, seconds), 3);
  const double feed = costs.feed_bytes;
  const double remote = costs.wire_bytes.contains("remote") ? costs.wire_bytes.at("remote") : 0;
  double other = -feed;
  for (const auto& [scope, bytes] : costs.wire_bytes) other += bytes;
  Figures by_sender = Figures::object();
  for (const auto& [name, bytes] : costs.sent_bytes) {
    if (ratio(bytes, tally.offered) >= 0.0005) by_sender[name] = rounded(ratio(bytes, tally.offered), 3);
  }
  return {{"covered_pps_per_core", std::llround(ratio(tally.timely, cpu))},
          {"cores", rounded(ratio(cpu, seconds), 3)},
          {"cores_by_role", cores},
          {"busiest_node_cores", busiest},
          {"most_open_files", costs.most_files},
          {"held_share", share(costs.held_packets, tally.offered)},
          {"feed_bytes_per_packet", rounded(ratio(feed, tally.offered), 3)},
          {"other_bytes_per_packet", rounded(ratio(other, tally.offered), 3)},
          {"remote_bytes_per_packet", rounded(ratio(remote, tally.offered), 3)},
          {"bytes_per_packet_by_sender", by_sender}};
}

Figures time_figures(const Costs& costs, double seconds) {
  Figures figures;
  for (const auto& [phase, delays] : costs.delays) figures["phase_ms"][phase] = delay_figures(delays);
  for (const auto& [whose, accounts] : costs.accounts) {
    for (const auto& [name, value] : accounts)
      figures["each_second"][whose][name] = rounded(ratio(value, seconds), 3);
  }
  return figures.is_null() ? Figures::object() : figures;
}

Figures lab_figures(const Summary& summary) {
  const auto cores = [&](double used) {
    return rounded(ratio(used * summary.hosts, summary.host_seconds), 3);
  };
  double programs = 0;
  for (const auto& [role, used] : summary.costs.cpu_seconds)
    programs += role.ends_with("_programs") ? used : 0;
  return {{"station_cores", cores(summary.costs.station_cpu_seconds)},
          {"lab_cores", cores(summary.costs.lab_cpu_seconds)},
          {"lab_own_cores", cores(summary.costs.lab_cpu_seconds - programs)},
          {"machine_cores", cores(summary.costs.machine_cpu_seconds)},
          {"packets_per_message", rounded(ratio(summary.link_packets, summary.link_messages), 2)},
          {"lab_late_p50_us", summary.lateness.quantile(0.5) / kMicrosecond},
          {"lab_late_p99_us", summary.lateness.quantile(0.99) / kMicrosecond},
          {"shed_by_lab", summary.shed}};
}

// All that the machine used, but for the lab's readers and checkers.
double unchecked_cpu_seconds(const Costs& costs) {
  return costs.machine_cpu_seconds - costs.lab_cpu_seconds + costs.station_cpu_seconds;
}

}  // namespace

void Summary::add(const Summary& other) { *this = sum(*this, other); }
Tally Summary::all() const {
  return sum(sum(sum(local, spread), flooding),
             Tally{.violations = severed.violations, .examples = severed.examples});
}

bool Summary::right() const {
  const Tally tally = all();
  return tally.wrong() == 0 && tally.unjudged == 0;
}

Figures figures_of(const Summary& summary) {
  const double seconds = ratio(summary.host_seconds, summary.hosts);
  const Tally all = summary.all();
  Figures figures = {{"hosts", summary.hosts}, {"seconds", seconds}};
  figures.update(coverage_figures(all, seconds));
  figures.update(tampering_figures(all));
  if (!summary.costs.cpu_seconds.empty())
    figures.update(cost_figures(summary.costs, sum(all, summary.severed), seconds));
  figures.update(time_figures(summary.costs, seconds));
  figures.update(lab_figures(summary));
  if (summary.spread.offered > 0) {
    figures["one_machine_chains"] = coverage_figures(summary.local, seconds);
    figures["spread_chains"] = coverage_figures(summary.spread, seconds);
  }
  if (summary.severed.offered > 0) figures["severed_chains"] = coverage_figures(summary.severed, seconds);
  return figures;
}

Figures untapped_figures(const Summary& untapped) {
  const Figures all = figures_of(untapped);
  Figures figures;
  for (const char* name : {"offered_pps", "added_delay_p50_us", "added_delay_p99_us", "path_delay_p50_us",
                           "path_delay_p99_us", "path_jitter_us", "lost_by_lab"})
    figures[name] = all.at(name);
  figures.update(lab_figures(untapped));
  return figures;
}

Figures figures_against(const Summary& summary, const Summary& untapped) {
  const double added = unchecked_cpu_seconds(summary.costs) - unchecked_cpu_seconds(untapped.costs);
  return {{"untapped", untapped_figures(untapped)},
          {"added_machine_cores", rounded(ratio(added, summary.host_seconds), 3)},
          {"covered_pps_per_added_core", std::llround(ratio(summary.all().timely, added))}};
}

Figures figures_outside(const std::vector<FaultSpan>& faults, const Tally& tally) {
  const auto during = [&](const std::vector<uint64_t>& by_second) {
    double count = 0;
    for (int second = 0; second < std::ssize(by_second); ++second) {
      const auto has_it = [&](const FaultSpan& fault) {
        return second >= fault.first - kSecondsBefore && second < fault.second + kSecondsAfter;
      };
      if (std::ranges::any_of(faults, has_it)) count += by_second[second];
    }
    return count;
  };
  const std::vector<uint64_t> ones(tally.offered_by_second.size(), 1);
  const double seconds = ones.size() - during(ones);
  const double offered = tally.offered - during(tally.offered_by_second);
  const double verdicts = tally.verdict_delay.count() - during(tally.verdicts_by_second);
  const double late = tally.late_verdicts - during(tally.late_by_second);
  return {{"seconds", seconds},
          {"offered_pps", std::llround(ratio(offered, seconds))},
          {"timely_coverage", share(std::max(0.0, tally.timely - during(tally.timely_by_second)), offered)},
          {"verdicts_within_2s", share(verdicts - late, verdicts)}};
}

Figures figures_after(FaultSpan fault, const Tally& tally) {
  uint64_t current = 0;
  uint64_t longest = 0;
  uint64_t chains = 0;
  const auto in = [](const std::vector<uint64_t>& by_second, size_t second) {
    return second < by_second.size() ? by_second[second] : 0;
  };
  for (int second = fault.first; second < fault.second + kSecondsAfter; ++second) {
    const uint64_t until = in(tally.most_behind_until_ms_by_second, second);
    if (until > 0 && second < fault.first + kSecondsToNotice)
      current = std::max(current, until - uint64_t{1000} * fault.first);
    longest = std::max(longest, in(tally.most_behind_ms_by_second, second));
    chains = std::max(chains, in(tally.behind_by_second, second));
  }
  return {{"current_ms", current}, {"behind_max_ms", longest}, {"most_spells_in_a_second", chains}};
}

Figures timeline_of(const Tally& tally) {
  return {{"offered_packets", tally.offered_by_second},
          {"timely_packets", tally.timely_by_second},
          {"verdicts", tally.verdicts_by_second},
          {"slowest_verdict_ms", tally.most_delay_ms_by_second},
          {"late_verdicts", tally.late_by_second},
          {"chains_behind", tally.behind_by_second},
          {"longest_behind_ms", tally.most_behind_ms_by_second}};
}

void print_figures(const Figures& figures, bool json) {
  if (json) {
    // A script may keep only some figures, and a wrong verdict cannot be traced without these.
    for (const Figures& line : figures.value("examples", Figures::array()))
      fmt::print(stderr, "wrong: {}\n", line.get<std::string>());
    return fmt::print("{}\n", figures.dump(-1, ' ', false, Figures::error_handler_t::replace));
  }
  for (const auto& [name, value] : figures.items()) {
    if (!value.is_array()) fmt::print("{:<33} {}\n", name, value.dump());
    if (!value.is_array()) continue;
    for (const Figures& line : value) fmt::print("{}\n", line.get<std::string>());
  }
}

}  // namespace cw::lab
