#include "tests/decide/count.h"

#include "verify/coarse_verifier.h"

namespace cw::decide::test {
namespace {

constexpr Nanos kCountsError = ms;

bool is_countable(const Story& story, const History& history) {
  const auto is_plain = [](const Rules& rules) {
    return !rules.rewrites && !rules.may_answer && rules.ttl_fall == 0 && rules.without_drops.empty();
  };
  return story.selective.empty() && story.mirrored < 0 && history.rekeyed.empty() &&
         std::ranges::all_of(story.rules, is_plain) &&
         std::ranges::none_of(
             history.at | std::views::join, [](const Frame& frame) { return frame.source.instance > 0; }) &&
         std::ranges::none_of(history.gaps, [](const Gap& gap) { return gap.source.instance > 0; });
}

pb::Chain settings_of(const Story& story) {
  pb::Chain chain;
  chain.set_key(std::string(Key::kSize, 'k'));
  for (size_t hop = 1; hop < story.rules.size(); hop += 2) {
    pb::Function& function = *chain.add_functions();
    function.set_name("f" + std::to_string(hop));
    function.set_may_drop(story.rules[hop].may_drop);
    function.set_may_send(story.rules[hop].may_send);
  }
  return chain;
}

tap::Lapse lapse_of(const Gap& gap) {
  using enum tap::Lapse::Kind;
  const tap::Lapse::Kind kind = gap.count == Gap::kUnbounded ? kUnwatched
                                : gap.kind == Gap::kRefused  ? kOverflow
                                : gap.kind == Gap::kUnsent   ? kSendFailed
                                                             : kUnlogged;
  return {.kind = kind, .from = std::max(gap.from, -sec), .to = gap.to, .packets = gap.count};
}

void give_log(size_t point, const std::vector<Frame>& frames, verify::CoarseVerifier& count) {
  for (const Frame& frame : frames) {
    if (!frame.logged) continue;
    const Envelope envelope = (frame.envelope * 0x9e37'79b9'7f4a'7c15 >> 8 & kHeaderMask) | frame.ttl;
    tap::PackedPackets packet;
    packet.add({frame.digest & kDigestMask, frame.at, frame.connection, frame.health, envelope}, {});
    count.add(point, tap::Tally::of({.count = 1, .first = frame.at, .last = frame.at}, packet, {}), 0,
              kCountsError);
  }
}

}  // namespace

std::optional<uint64_t> told_by_count(const Story& story, const History& history) {
  if (!is_countable(story, history)) return std::nullopt;
  verify::CoarseVerifier count(settings_of(story), {});
  for (size_t point = 0; point < history.at.size(); ++point)
    count.start(point, {.log = 1, .since = kLongAgo}, 0, kCountsError);
  count.advance(-sec, kLongAgo);
  for (const Gap& gap : history.gaps) count.add(gap.source.point, lapse_of(gap), 0, kCountsError);
  for (const Trouble& each : story.troubles) {
    if (each.what == Trouble::kStall)
      count.add(each.source.point, {.kind = tap::Lapse::Kind::kStall, .from = each.from, .to = each.to}, 0,
                kCountsError);
  }
  Nanos last = 0;
  for (size_t point = 0; point < history.at.size(); ++point) {
    give_log(point, history.at[point], count);
    if (!history.at[point].empty()) last = std::max(last, history.at[point].back().at);
  }
  count.advance(last + 12 * sec, kLongAgo);
  Verdict stray{.flow = kStrayFlow};
  count.take_report().value().stray.notes.tell_findings(stray);
  uint64_t told = 0;
  for (const cw::Finding& found : stray.findings) told += found.packets + found.sequels;
  return told;
}

}  // namespace cw::decide::test
