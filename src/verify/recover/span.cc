#include "verify/recover/span.h"

#include <ranges>

#include "base/stages.h"
#include "verify/limits.h"

namespace cw::recover {
namespace {

bool agree(Nanos one, Nanos other) {
  return one > kLongAgo && other < kForever && one - Change::kHeardWithin <= other &&
         other <= one + Change::kHeardWithin;
}

bool lists(const pb::Chain& chain, int stage, const pb::Tap& tap) {
  return std::ranges::any_of(taps_at(chain, stage), [&](const pb::Tap* each) {
    return each->instance() == tap.instance() && each->rpc_address() == tap.rpc_address() &&
           faces(*each, false) == faces(tap, false) && faces(*each, true) == faces(tap, true);
  });
}

}  // namespace

bool Change::is_dated_by(Nanos tap_heard) const {
  return agree(date, tap_heard) || (vouched == heard && agree(heard, tap_heard));
}

Nanos Change::not_before(Nanos tap_heard) const {
  const Nanos time = std::min(date, is_dated_by(tap_heard) ? tap_heard : surely_after(tap_heard));
  return std::max(time - verify::kClockError, kLongAgo);
}

Span::Span(const pb::Chain& only) : Span({{std::make_shared<pb::Chain>(only)}}, 0) {}

Span::Span(std::vector<Change> changes, uint32_t first_list)
    : changes_(std::move(changes)),
      first_list_(std::clamp(first_list, changes_.front().chain->instances_version(),
                             changes_.back().chain->instances_version())),
      chain_(*changes_.back().chain),
      stages_{0} {
  for (const Leg& leg : legs_of(chain_)) stages_.insert(stages_.end(), 2, leg.function + 1);
  stages_.push_back(exit_stage(chain_));
  for (int stage = 0; stage <= exit_stage(chain_); ++stage) {
    for (const Change& change : changes_ | std::views::reverse) {
      const uint32_t list = change.chain->instances_version();
      if (list > first_list_ && !change.follows) incomplete_.insert(stage);
      if (list >= first_list_ && list < chain_.instances_version()) add_leavers(*change.chain, stage);
    }
    for (const pb::Tap* tap : taps_at(chain_, stage)) find_stays(*tap, stage);
  }
}

// Group 0 keeps a leaver's number for it, while it has enough.
void Span::add_leavers(const pb::Chain& earlier, int stage) {
  for (const pb::Tap* tap : taps_at(earlier, stage)) {
    if (lists(chain_, stage, *tap)) continue;
    const std::vector<const pb::Tap*> listed = taps_at(chain_, stage);
    const auto clashes = [&](const pb::Tap* each) {
      return each->instance() == tap->instance() || each->rpc_address() == tap->rpc_address();
    };
    if (std::ranges::any_of(listed, clashes)) {
      incomplete_.insert(stage);
      continue;
    }
    *(stage == 0                    ? chain_.add_more_taggers()
      : stage == exit_stage(chain_) ? chain_.add_more_exits()
                                    : chain_.mutable_functions(stage - 1)->add_more_witnesses()) = *tap;
  }
}

void Span::find_stays(const pb::Tap& tap, int stage) {
  std::vector<Stay>& stays = stays_[{stage, tap.instance()}];
  for (const Change& change : changes_) {
    const uint32_t list = change.chain->instances_version();
    const bool was_listed = !stays.empty() && !stays.back().left;
    if (list < first_list_ || lists(*change.chain, stage, tap) == was_listed) continue;
    if (was_listed) {
      stays.back().left = change;
    } else {
      stays.push_back({list > first_list_ ? std::optional(change) : std::nullopt});
    }
  }
}

}  // namespace cw::recover
