#include "verify/recover/grants.h"

#include <ranges>

namespace cw::recover {
namespace {

auto rights_of(const pb::Function& function) {
  return std::tuple(function.may_drop(), function.may_send(), permissions_of(function));
}

}  // namespace

void Grants::add(const Change& change) {
  const pb::Chain& chain = *change.chain;
  if (grants_.empty() || !std::ranges::equal(grants_.back().change.chain->functions(), chain.functions(), {},
                                             rights_of, rights_of))
    grants_.push_back({.change = change, .shape = shape_of(chain)});
  grants_.back().version = chain.version();
}

void Grants::note_log(uint32_t version, Nanos since) {
  for (Grant& grant : grants_) {
    if (grant.change.chain->version() <= version) grant.tap_heard = std::min(grant.tap_heard, since);
  }
}

Nanos Grants::apply(decide::Core& core, Nanos read) {
  if (std::exchange(is_applied_, true) && grants_.size() == 1) return kForever;
  const Nanos tick = core.now() + decide::kTick;
  const auto ends_the_last = [](const Grant& grant) {
    return std::min(grant.tap_heard, grant.change.heard) + decide::kStallLimit;
  };
  Nanos until = kForever;
  size_t begun = 1;
  for (; begun < grants_.size(); ++begun) {
    const auto& [change, version, shape, tap_heard] = grants_[begun];
    const Nanos from = change.not_before(tap_heard);
    // A log that has yet to be read may date it better.
    if (from > tick || (tap_heard == kForever && change.vouched < change.heard && read < change.heard)) {
      until = from > tick ? from : core.now();
      break;
    }
    for (int function = 0; function < change.chain->functions_size(); ++function) {
      const Permissions had = permissions_of(grants_[begun - 1].change.chain->functions(function));
      if ((permissions_of(change.chain->functions(function)) & ~had) != 0)
        relied_on_[{function, change.chain->version()}] =
            std::max(from, change.vouched) + Change::kHeardWithin;
    }
  }
  for (; begun > 1 && ends_the_last(grants_[1]) <= tick; --begun) grants_.erase(grants_.begin());
  for (int hop = 0; hop < std::ssize(grants_.front().shape); ++hop) {
    if (grants_.front().shape[hop].kind != decide::Hop::kFunction) continue;
    decide::Rules rules = grants_.front().shape[hop].rules;
    for (const Grant& grant : grants_ | std::views::take(begun)) {
      rules.may_drop |= grant.shape[hop].rules.may_drop;
      rules.may_send |= grant.shape[hop].rules.may_send;
      rules.may_answer |= grant.shape[hop].rules.may_answer;
    }
    core.set_rules(hop, rules);
  }
  return begun > 1 ? std::min(until, ends_the_last(grants_[1])) : until;
}

Nanos Grants::outdated_at(uint32_t version, int function) const {
  const auto next = relied_on_.upper_bound({function, version});
  return next != relied_on_.end() && next->first.first == function ? next->second : kForever;
}

}  // namespace cw::recover
