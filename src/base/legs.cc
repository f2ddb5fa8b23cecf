#include "base/legs.h"

#include <algorithm>
#include <array>
#include <cassert>
#include <ranges>

#include "base/permissions.h"
#include "base/point.h"

namespace cw {
namespace {

using Texts = std::vector<std::string>;

std::array<Texts, 3> lists_of(const pb::Function& function) {
  return {Texts(function.select().begin(), function.select().end()), selectors_for(function, kDrop),
          selectors_for(function, kSend)};
}

Marks mark_of(const Texts& list, const std::vector<Texts>& marked) {
  return list.empty() ? 0 : 1 << (std::ranges::find(marked, list) - marked.begin());
}

void add_legs(const pb::Chain& chain, int index, bool back, const std::vector<Texts>& marked,
              std::vector<Leg>& legs) {
  const pb::Function& function = chain.functions(index);
  if (!faces(function.witness(), back)) return;
  std::array<Marks, 3> marks{};
  std::ranges::transform(lists_of(function), marks.begin(),
                         [&](const Texts& list) { return mark_of(list, marked); });
  const auto [selected, drop, send] = marks;
  for (Marks some = 0; some <= (drop | send); ++some) {
    if ((some & ~(drop | send)) != 0) continue;
    legs.push_back({.function = index,
                    .back = back,
                    .may_drop = function.may_drop() || (some & drop) != 0,
                    .may_send = function.may_send() || (some & send) != 0,
                    .selected = selected,
                    .asked = static_cast<Marks>(drop | send | kBackMark),
                    .wanted = static_cast<Marks>(some | (back ? kBackMark : 0))});
  }
}

}  // namespace

std::vector<Leg> legs_of(const pb::Chain& chain) {
  const std::vector<Texts> marked = marked_selectors(chain);
  assert(marked.size() <= kMostSelective);
  std::vector<Leg> legs;
  for (int index = 0; index < chain.functions_size(); ++index) add_legs(chain, index, false, marked, legs);
  for (int index = chain.functions_size(); index-- > 0;) add_legs(chain, index, true, marked, legs);
  return legs;
}

std::vector<Texts> marked_selectors(const pb::Chain& chain) {
  std::vector<Texts> marked;
  for (const pb::Function& function : chain.functions()) {
    for (Texts& list : lists_of(function)) {
      if (!list.empty() && std::ranges::count(marked, list) == 0) marked.push_back(std::move(list));
    }
  }
  return marked;
}

bool faces(const pb::Tap& tap, bool back) { return has_direction(tap.points(), back); }

bool has_way_back(const pb::Chain& chain) {
  return std::ranges::any_of(taps_at(chain, 0), [](const pb::Tap* tap) { return faces(*tap, true); });
}

bool is_routed_for(const pb::Chain& chain, int stage, Marks packet, int maker) {
  const int exit = exit_stage(chain);
  if ((packet & kBackMark) == 0 || (stage < exit && chain.functions(stage - 1).mirror()))
    return is_routed_to(chain, stage);
  const std::vector<Texts> marked = marked_selectors(chain);
  for (int index = stage % exit; index < chain.functions_size(); ++index) {
    const pb::Function& next = chain.functions(index);
    const bool sends_back = !next.mirror() && faces(next.witness(), true);
    const bool is_selected = (mark_of(lists_of(next).front(), marked) & ~packet) == 0;
    if (!is_selected && !(sends_back && index + 1 == maker)) continue;
    if (next.routed() || sends_back) return next.routed();
  }
  return chain.exit_routed();
}

bool is_routed_to(const pb::Chain& chain, int stage, bool back) {
  return std::ranges::any_of(std::views::iota(0, 1 << marked_selectors(chain).size()), [&](int marks) {
    return std::ranges::any_of(std::views::iota(0, exit_stage(chain)), [&](int maker) {
      return is_routed_for(chain, stage, marks | (back ? kBackMark : 0), maker);
    });
  });
}

bool is_last_link_switched(const pb::Chain& chain, bool back) {
  if (back && !has_way_back(chain)) return false;
  const std::vector<Leg> legs = legs_of(chain);
  const bool has_own_way = back && !legs.empty() && legs.back().back;
  return is_switched_to(chain, has_own_way ? legs.back().function + 1 : exit_stage(chain));
}

}  // namespace cw
