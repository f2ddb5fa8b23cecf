#include "cli/tenant/verdict_printer.h"

#include <algorithm>

namespace cw::cli {
namespace {

constexpr Nanos kOverAfter = 4 * kSecond;  // With no further block.
constexpr size_t kMaxHeld = 100'000;       // Open incidents, or lines behind one.

void add_findings(const std::vector<Finding>& more, std::vector<Finding>& all) {
  for (Finding finding : more) {
    const auto same = [&](const Finding& known) {
      return known.kind == finding.kind && known.connection == finding.connection &&
             known.where == finding.where && known.others == finding.others &&
             known.explained_by == finding.explained_by && known.congestion == finding.congestion &&
             known.switched == finding.switched;
    };
    if (all.size() >= kMaxFindings && std::ranges::none_of(all, same)) finding.connection.reset();
    const auto known = std::ranges::find_if(all, same);
    if (known == all.end()) {
      all.push_back(std::move(finding));
    } else {
      known->packets += finding.packets;
      known->sequels += finding.sequels;
    }
  }
}

}  // namespace

// The sum has a range only if one of its blocks had, and it then holds them all.
bool VerdictPrinter::Incident::grow(const Verdict& verdict) {
  if (verdict.outcome != Outcome::kTampered || verdict.block != sum.block + 1 ||
      verdict.packets > UINT32_MAX - sum.packets) {
    return false;
  }
  if ((sum.blocks_before | sum.blocks_after | verdict.blocks_before | verdict.blocks_after) != 0) {
    const auto own = static_cast<uint32_t>(verdict.block - first_block);
    sum.blocks_before = std::max({sum.blocks_before + 1, verdict.blocks_before, own});
    sum.blocks_after = std::max(std::max(sum.blocks_after, 1U) - 1, verdict.blocks_after);
  }
  if (sum.policy_drops == 0) sum.dropped_by = verdict.dropped_by;
  if (verdict.policy_drops != 0 && verdict.dropped_by != sum.dropped_by) sum.dropped_by.clear();
  sum.block = verdict.block;
  sum.packets += verdict.packets;
  sum.policy_drops += verdict.policy_drops;
  sum.policy_sends += verdict.policy_sends;
  sum.policy_changes += verdict.policy_changes;
  sum.trailers += verdict.trailers;
  sum.link_talk += verdict.link_talk;
  sum.last_time = verdict.last_time;
  add_findings(verdict.findings, sum.findings);
  return true;
}

std::string VerdictPrinter::add(const Verdict& verdict, Nanos now) {
  const bool tampered = verdict.outcome == Outcome::kTampered;
  const FlowKey flow = {verdict.log, verdict.flow};
  std::string lines = options_.live && open_.size() >= kMaxHeld ? finish() : "";
  ++place_;
  if (const auto open = open_.find(flow); open != open_.end() && !open->second.grow(verdict))
    lines += close(flow);
  if (tampered) {
    Incident& incident = open_.try_emplace(flow, Incident{verdict, verdict.block}).first->second;
    incident.grew_at = now;
    held_.erase(std::exchange(incident.place, place_));
    if (!options_.live) held_[place_] = flow;
  }
  if (!tampered || options_.live) lines += put(place_, format_line(chain_, verdict, options_.colour) + '\n');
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
  std::erase_if(open_, [&](const auto& entry) {
    const bool over = now - entry.second.grew_at >= kOverAfter;
    if (over) lines += show(entry.second);
    return over;
  });
  return lines;
}

std::string VerdictPrinter::finish() {
  std::string lines = release(0);
  while (!open_.empty()) lines += close(open_.begin()->first);
  return lines;
}

std::string VerdictPrinter::show(const Incident& incident) const {
  const uint64_t earlier = incident.sum.block - incident.first_block;
  if (options_.live && earlier == 0) return "";
  return format_line(chain_, incident.sum, options_.colour, earlier) + '\n';
}

}  // namespace cw::cli
