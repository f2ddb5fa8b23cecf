#include "control/instances.h"

#include <google/protobuf/util/message_differencer.h>

#include <cassert>
#include <map>
#include <ranges>
#include <set>
#include <span>

#include "base/legs.h"
#include "base/point.h"

namespace cw::control {
namespace {

using google::protobuf::util::MessageDifferencer;

const pb::Tap* find_tap(const pb::Chain& chain, int stage, const std::string& node) {
  const std::vector<const pb::Tap*> taps = taps_at(chain, stage);
  const auto found = std::ranges::find(taps, node, &pb::Tap::node);
  return found == taps.end() ? nullptr : *found;
}

pb::Chain without_taps(pb::Chain chain) {
  chain.clear_tagger();
  chain.clear_more_taggers();
  chain.clear_exit();
  chain.clear_more_exits();
  for (pb::Function& function : *chain.mutable_functions()) {
    function.clear_witness();
    function.clear_more_witnesses();
  }
  return chain;
}

// Each tap goes by these in telling the links' own frames from the chain's.
std::set<bool> kinds_of_plain_points(const pb::Chain& chain) {
  std::set<bool> kinds;
  for (const pb::Tap* tap : taps_of(chain)) {
    for (const auto* texts : {&tap->points(), &tap->return_points()}) {
      for (const std::string& text : *texts) {
        if (const Result<Point> point = parse_point(text); point && point->port == 0)
          kinds.insert(leads_to_router(*point));
      }
    }
  }
  return kinds;
}

bool keeps_its_taps(const pb::Chain& before, const pb::Chain& after, int stage) {
  bool keeps_one = false;
  for (const pb::Tap* tap : taps_at(after, stage)) {
    const pb::Tap* old = find_tap(before, stage, tap->node());
    if (old == nullptr) continue;
    pb::Tap renamed = *old;
    renamed.set_name(tap->name());
    if (!MessageDifferencer::Equals(renamed, *tap)) return false;
    keeps_one = true;
  }
  return keeps_one;
}

// The node that last had each number of the stage. `past` is newest first, and goes back as far as leaves
// enough numbers free.
std::map<uint32_t, std::string> number_holders(std::span<const pb::Chain* const> past, const pb::Chain& chain,
                                               int stage) {
  std::map<uint32_t, std::string> holders;
  const auto stays = [&](const pb::Tap* tap) {
    return find_tap(*past.front(), stage, tap->node()) != nullptr;
  };
  for (const pb::Chain* before : past) {
    // A tagger's number names its part of the chain's mark, which outlasts a path.
    const bool is_same_stage = stage == 0 || exit_stage(*before) == exit_stage(chain);
    if (!is_same_stage || std::ranges::none_of(taps_at(chain, stage), stays)) break;
    std::map<uint32_t, std::string> more = holders;
    for (const pb::Tap* tap : taps_at(*before, stage)) more.emplace(tap->instance(), tap->node());
    if (more.size() + std::ranges::count_if(taps_at(chain, stage), std::not_fn(stays)) > kInstanceNumbers)
      break;
    holders = std::move(more);
  }
  return holders;
}

}  // namespace

std::vector<pb::InstanceSpec> instances_at(const pb::ChainSpec& spec, int stage) {
  const pb::FunctionSpec* function =
      stage > 0 && stage <= spec.functions_size() ? &spec.functions(stage - 1) : nullptr;
  const auto& listed = function != nullptr ? function->witnesses()
                       : stage == 0        ? spec.taggers()
                                           : spec.exits();
  if (!listed.empty()) return {listed.begin(), listed.end()};
  pb::InstanceSpec one;
  if (function != nullptr) {
    one.set_node(function->witness());
    *one.mutable_enters() = function->enters();
    *one.mutable_leaves() = function->leaves();
  } else {
    one.set_node(stage == 0 ? spec.tagger() : spec.exit());
    *one.mutable_at() = stage == 0 ? spec.tagger_at() : spec.exit_at();
  }
  return {one};
}

void number_instances(const pb::ChainRecord& record, pb::Chain& chain, int first_stage) {
  std::vector<const pb::Chain*> past{&record.chain()};
  for (const pb::Chain& earlier : record.earlier() | std::views::reverse) past.push_back(&earlier);
  for (int stage = first_stage; stage <= exit_stage(chain); ++stage) {
    std::map<uint32_t, std::string> holders = number_holders(past, chain, stage);
    uint32_t next = 0;
    for (pb::Tap* tap : mutable_taps_at(chain, stage)) {
      const auto own = std::ranges::find(holders, tap->node(), [](const auto& each) { return each.second; });
      while (holders.contains(next)) ++next;
      tap->set_instance(own != holders.end() ? own->first : next++);
      assert(tap->instance() < kInstanceNumbers);
    }
  }
}

bool only_instances_differ(const pb::Chain& before, const pb::Chain& after) {
  if (MessageDifferencer::Equals(before, after) ||
      !MessageDifferencer::Equals(without_taps(before), without_taps(after)))
    return false;
  for (int stage = 0; stage <= exit_stage(after); ++stage) {
    if (!keeps_its_taps(before, after, stage)) return false;
  }
  return has_way_back(before) == has_way_back(after) &&
         kinds_of_plain_points(before) == kinds_of_plain_points(after);
}

}  // namespace cw::control
