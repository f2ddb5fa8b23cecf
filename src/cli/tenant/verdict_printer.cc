#include "cli/tenant/verdict_printer.h"

#include <fmt/color.h>

#include <algorithm>

#include "base/text.h"

namespace cw::cli {
namespace {

constexpr Nanos kOverAfter = 4 * kSecond;  // With no further block.
constexpr Nanos kShowEvery = 10 * kSecond;
constexpr size_t kMaxHeld = 100'000;  // Open incidents, or lines behind one.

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
  const FlowKey flow = {verdict.log, verdict.flow};
  std::string lines = options_.live && open_.size() >= kMaxHeld ? finish() : "";
  ++place_;
  if (const auto open = open_.find(flow); open != open_.end()) {
    Incident& incident = open->second;
    if (tampered && verdict.block == incident.sum.block + 1) {
      incident.sum.block = verdict.block;
      incident.sum.packets += verdict.packets;
      incident.sum.last_time = verdict.last_time;
      add_findings(verdict.findings, incident.sum.findings);
      incident.shown = false;
      incident.grew_at = now;
      if (held_.erase(std::exchange(incident.place, place_)) != 0) held_[place_] = flow;
      return lines + release(kMaxHeld);
    }
    lines += close(flow);
  }
  if (!tampered) {
    lines += put(place_, format_line(chain_, verdict, options_.colour) + '\n');
  } else if (Incident& incident = open_[flow] = {verdict, verdict.block, false, now, now, place_};
             options_.live) {
    lines += show(incident);
  } else {
    held_[place_] = flow;
  }
  return lines + release(kMaxHeld);
}

// Returns the line if it is due at once.
std::string VerdictPrinter::put(uint64_t place, std::string line) {
  if (options_.live) return line;
  held_[place] = std::move(line);
  return "";
}

std::string VerdictPrinter::close(FlowKey flow) {
  Incident incident = std::move(open_.extract(flow).mapped());
  return put(incident.place, show(incident));
}

// The lines before the first open incident. Ends incidents that hold up more than `most_held` lines.
std::string VerdictPrinter::release(size_t most_held) {
  std::string lines;
  for (; !held_.empty(); held_.erase(held_.begin())) {
    const Line& line = held_.begin()->second;
    if (const FlowKey* flow = std::get_if<FlowKey>(&line)) {
      if (held_.size() <= most_held) break;
      close(*flow);
    }
    lines += std::get<std::string>(line);
  }
  return lines;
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
  std::string lines = release(0);
  while (!open_.empty()) lines += close(open_.begin()->first);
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
