#include "verify/readings.h"

namespace cw::verify {
namespace {

// Each tap's stall may have held up, until this time, a packet that met an earlier tap's trouble.
Spells::Spell within_reach(const Evidence& evidence, Nanos from, Nanos to) {
  for (const PointLog& log : evidence.logs) to = std::max(to, log.trouble.deadline(to, 0));
  for (const PointLog& log : evidence.logs | std::views::reverse) from = log.trouble.stalled_from(from, to);
  return {from - kStallLimit, to + kOvertakenLimit};
}

bool any_trouble(const Evidence& evidence, Spells::Spell time) {
  return std::ranges::any_of(evidence.logs, [&](const PointLog& log) {
    return log.trouble.missed(time.from, time.to) || log.trouble.failed_to_send(time.from, time.to) ||
           log.trouble.guessed(time.from, time.to);
  });
}

// The packet may have gone on unlogged, and have been harmed further down.
void add_for_missing(Ruling& finding, const Evidence& evidence, uint8_t hop, Spells::Spell time) {
  const Layout& layout = evidence.layout;
  for (; hop < static_cast<uint8_t>(layout.exit()); ++hop) {
    if (!layout.may_drop(hop)) finding.harms.push_back({Kind::kDrop, hop});
    finding.harms.push_back({Kind::kModify, hop});
    for (size_t rejoined = hop + 2 - hop % 2; rejoined < layout.exit(); rejoined += 2)
      finding.harms.push_back(bypass(hop, rejoined));
    if (!evidence.logs[hop + 1].trouble.lapsed_unlogged(time.from, time.to)) break;
  }
}

// Or it may have come in further up, and have passed unlogged.
void add_for_extra(Ruling& finding, const Evidence& evidence, uint8_t hop, Spells::Spell time) {
  for (;; --hop) {
    if (!evidence.layout.may_send(hop)) finding.harms.push_back({Kind::kInject, hop});
    finding.harms.push_back({Kind::kModify, hop});
    for (size_t left = 0; left < hop; left += 2) finding.harms.push_back(bypass(left, hop));
    if (hop == 0 || !evidence.logs[hop].trouble.lapsed_unlogged(time.from, time.to)) break;
  }
}

}  // namespace

void add_readings(Ruling& finding, const Evidence& evidence, const Copies& copies, const Missing& missing) {
  const Copies::Window window = copies.window(missing);
  const Spells::Spell time = within_reach(evidence, std::min(missing.sent, window.since),
                                          std::max(missing.sent_by, missing.found_at));
  if (window.group == nullptr && !any_trouble(evidence, time)) return;
  add_for_missing(finding, evidence, missing.hop, time);
  if (missing.fate != Missing::Fate::kLost) add_for_extra(finding, evidence, missing.rejoined, time);
}

void add_readings(Ruling& finding, const Evidence& evidence, const Copies& copies, uint8_t hop,
                  const Extra& extra) {
  const Copies::Window window = copies.window(hop, extra);
  const Spells::Spell time = within_reach(evidence, std::min(extra.arrived, window.since), extra.seen);
  if (window.group != nullptr || extra.counted_early || any_trouble(evidence, time))
    add_for_extra(finding, evidence, hop, time);
}

}  // namespace cw::verify
