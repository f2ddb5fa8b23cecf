#include "cli/tenant/verdict_printer.h"

#include <fmt/color.h>

#include <algorithm>

#include "base/text.h"

namespace cw::cli {
namespace {

constexpr Nanos kOverAfter = 4 * kSecond;  // With no further block.
constexpr Nanos kShowEvery = 10 * kSecond;
constexpr size_t kMaxOpenIncidents = 100'000;

void add_findings(const std::vector<Finding>& more, std::vector<Finding>& all) {
  for (Finding finding : more) {
    const auto same = [&](const Finding& known) {
      return known.kind == finding.kind && known.connection == finding.connection &&
             known.where == finding.where;
    };
    if (all.size() >= kMaxFindings && std::ranges::none_of(all, same)) finding.connection.reset();
    const auto known = std::ranges::find_if(all, same);
    if (known == all.end()) {
      all.push_back(std::move(finding));
    } else {
      known->packets += finding.packets;
    }
  }
}

}  // namespace

std::string VerdictPrinter::add(const Verdict& verdict, Nanos now) {
  const bool tampered = verdict.outcome == Outcome::kTampered;
  std::string lines = open_.size() >= kMaxOpenIncidents ? finish() : "";
  if (const auto open = open_.find({verdict.log, verdict.flow}); open != open_.end()) {
    Incident& incident = open->second;
    if (tampered && verdict.block == incident.sum.block + 1) {
      incident.sum.block = verdict.block;
      incident.sum.packets += verdict.packets;
      incident.sum.last_time = verdict.last_time;
      add_findings(verdict.findings, incident.sum.findings);
      incident.shown = false;
      incident.grew_at = now;
      return lines;
    }
    lines += show(incident);
    open_.erase(open);
  }
  if (!tampered) return lines + format_line(chain_, verdict, options_.colour) + '\n';
  Incident& incident = open_[{verdict.log, verdict.flow}] = {verdict, verdict.block, false, now, now};
  return options_.live ? lines + show(incident) : lines;
}

std::string VerdictPrinter::pass_time(Nanos now) {
  std::string lines;
  for (auto& [flow, incident] : open_) {
    if (now - incident.grew_at < kOverAfter && now - incident.shown_at < kShowEvery) continue;
    lines += show(incident);
    incident.shown_at = now;
  }
  std::erase_if(open_, [&](const auto& entry) { return now - entry.second.grew_at >= kOverAfter; });
  return lines;
}

std::string VerdictPrinter::finish() {
  std::multimap<Nanos, std::string> by_time;
  for (auto& [flow, incident] : std::exchange(open_, {}))
    by_time.emplace(incident.sum.last_time, show(incident));
  std::string lines;
  for (const auto& [time, line] : by_time) lines += line;
  return lines;
}

std::string VerdictPrinter::show(Incident& incident) const {
  const Verdict& sum = incident.sum;
  if (std::exchange(incident.shown, true)) return "";
  if (sum.block == incident.first_block) return format_line(chain_, sum, options_.colour) + '\n';
  const fmt::text_style style = options_.colour ? fg(fmt::terminal_color::red) : fmt::text_style();
  return fmt::format("{} {} {} blocks {}-{}, {} packets: {} {}\n", format_time(sum.last_time), chain_,
                     format_flow({sum.log, sum.flow}), incident.first_block, sum.block, sum.packets,
                     fmt::styled("tampered", style), format_findings(sum.findings));
}

}  // namespace cw::cli
