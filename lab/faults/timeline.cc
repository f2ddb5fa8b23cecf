#include "lab/faults/timeline.h"

#include <algorithm>
#include <utility>

namespace cw::lab {

void Impact::take_worst(const Impact& other) {
  for (const auto figure : {&Impact::recovery, &Impact::traffic_gap, &Impact::verdict_gap, &Impact::behind,
                            &Impact::untold, &Impact::others_delay}) {
    this->*figure = std::max(this->*figure, other.*figure);
  }
}

void Timeline::add_chain(const std::string& name, size_t server, bool probe) {
  chains_[name] = {.server = server, .probe = probe};
  verdicts_by_server_[server];
}

void Timeline::hear(const std::string& name, const Heard& heard) {
  const std::scoped_lock lock(mutex_);
  Chain& chain = chains_[name];
  const bool behind = !chain.behind.empty() && chain.behind.back().to == kForever;
  if (heard.what == Heard::What::kBehind && !behind) chain.behind.push_back({.from = heard.read});
  if (heard.what == Heard::What::kCurrent && behind) chain.behind.back().to = heard.read;
  if (heard.what == Heard::What::kBehind || heard.what == Heard::What::kCurrent) {
    const Nanos lapses = std::exchange(chain.lapses, heard.lapses);
    if (lapses < heard.read) chain.lapsed.push_back({lapses, heard.read});
  }
  if (heard.what != Heard::What::kVerdict || heard.verdict.open_ended) return;
  chain.verdicts.push_back({heard.verdict.last_time, heard.read});
  verdicts_by_server_[chain.server].push_back(chain.verdicts.back());
  chain.judged_through = std::max(chain.judged_through, heard.verdict.last_time);
}

void Timeline::delivered(const std::string& probe, Nanos sent, Nanos arrived) {
  const std::scoped_lock lock(mutex_);
  chains_[probe].packets.push_back({sent, arrived});
}

bool Timeline::traffic_flows_since(Nanos time) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(chains_, [&](const auto& entry) {
    const Chain& chain = entry.second;
    return !chain.probe || (!chain.packets.empty() && chain.packets.back().from > time);
  });
}

Status Timeline::recovered_since(Nanos time) const {
  if (!traffic_flows_since(time)) return fail(Code::kUnavailable, "a probe delivers nothing");
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, chain] : chains_) {
    if (chain.probe && chain.judged_through <= time)
      return fail(Code::kUnavailable, "{} has no new verdict", name);
    if (!chain.behind.empty() && chain.behind.back().to == kForever)
      return fail(Code::kUnavailable, "{} is behind", name);
  }
  return {};
}

Nanos Timeline::longest_gap(const std::vector<Span>& events, Nanos start, Nanos end) {
  Nanos longest = 0;
  for (auto event = std::ranges::lower_bound(events, start, {}, &Span::to);
       event != events.end() && event->to < end; ++event) {
    longest = std::max(longest, event->to - std::exchange(start, event->to));
  }
  return std::max(longest, end - start);
}

// When the first event that began after `time` ended; kForever if none has.
Nanos Timeline::first_after(const std::vector<Span>& events, Nanos time) {
  const auto event = std::find_if(std::ranges::lower_bound(events, time, {}, &Span::to), events.end(),
                                  [&](const Span& span) { return span.from > time; });
  return event == events.end() ? kForever : event->to;
}

Nanos Timeline::untold(const Chain& chain, const Span& verdict) {
  const auto first = [&](const std::vector<Span>& warnings) {
    const auto warning = std::ranges::lower_bound(warnings, verdict.from, {}, &Span::to);
    return warning == warnings.end() ? kForever : warning->from;
  };
  return std::min({verdict.to, first(chain.behind), first(chain.lapsed)}) - verdict.from;
}

Impact Timeline::impact(Nanos start, Nanos mark, Nanos end, const std::set<std::string>& touched) const {
  const std::scoped_lock lock(mutex_);
  Impact impact;
  for (const auto& [name, chain] : chains_) {
    if (chain.probe) {
      const Nanos flowing = std::max(first_after(chain.packets, mark), first_after(chain.verdicts, mark));
      impact.take_worst({.recovery = std::min(end, flowing) - mark,
                         .traffic_gap = longest_gap(chain.packets, start, end),
                         .verdict_gap = longest_gap(verdicts_by_server_.at(chain.server), start, end)});
    }
    for (const Span& spell : chain.behind) {
      if (spell.to < start || spell.from > end) continue;
      const Nanos until = std::min(end, spell.to);
      impact.take_worst({.recovery = until - mark, .behind = until - std::max(start, spell.from)});
    }
    for (auto verdict = std::ranges::lower_bound(chain.verdicts, start, {}, &Span::to);
         verdict != chain.verdicts.end() && verdict->to < end; ++verdict) {
      impact.take_worst({.untold = untold(chain, *verdict),
                         .others_delay = touched.contains(name) ? 0 : verdict->to - verdict->from});
    }
  }
  return impact;
}

}  // namespace cw::lab
