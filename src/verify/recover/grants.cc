#include "verify/recover/grants.h"

#include <ranges>

#include "tap/log.h"
#include "verify/limits.h"

namespace cw::recover {
namespace {

// Each packet that entered under a grant has been decided so long after the next.
constexpr Nanos kKept = decide::kStallLimit + 2 * kSecond;

bool loses_may_drop(const decide::Chain& before, const decide::Chain& after) {
  return !std::ranges::equal(before, after, [](const decide::Hop& had, const decide::Hop& has) {
    return has.rules.may_drop || !had.rules.may_drop;
  });
}

auto rights_of(const pb::Function& function) {
  return std::tuple(function.may_drop(), function.may_send(),
                    std::vector(function.allow().begin(), function.allow().end()));
}

// Those that `other` has for packets for which `function` may not have them.
Permissions beyond(const pb::Function& function, const pb::Function& other) {
  pb::Function more;
  for (const std::string& text : other.allow()) {
    if (std::ranges::count(function.allow(), text) == 0) more.add_allow(text);
  }
  return permissions_of(more);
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

Place::Granting Grants::save(Nanos now) const {
  Place::Granting saved{grants_.front().version};
  for (const Grant& grant : grants_ | std::views::drop(1)) {
    if (grant.tap_heard > kLongAgo && grant.tap_heard < now)
      saved.heard_ago[grant.change.chain->version()] = tap::floor_to(now - grant.tap_heard, kMillisecond);
  }
  return saved;
}

void Grants::resume(const Place::Granting& saved, Nanos now) {
  for (const auto& [version, ago] : saved.heard_ago) note_log(version, now - ago);
  while (grants_.size() > 1 && grants_[1].change.chain->version() <= saved.passed) {
    note_for_witnesses(grants_[0], grants_[1]);
    grants_.erase(grants_.begin());
  }
}

// A log that has yet to be read may date a change better.
bool Grants::awaits_date(Nanos read) const {
  return std::ranges::any_of(grants_ | std::views::drop(1), [&](const Grant& grant) {
    return grant.tap_heard == kForever && grant.change.vouched < grant.change.heard &&
           read < grant.change.heard;
  });
}

Nanos Grants::apply(decide::Core& core) {
  if (std::exchange(is_applied_, true) && grants_.size() == 1) return kForever;
  date_for_witnesses();
  const Nanos tick = core.now() + decide::kTick;
  size_t begun = 1;
  for (; begun < grants_.size() && grants_[begun].earliest() <= tick; ++begun) {
    if (!std::exchange(grants_[begun].has_begun, true)) note_if_undated(grants_[begun - 1], grants_[begun]);
  }
  Nanos until = begun < grants_.size() ? grants_[begun].earliest() : kForever;
  for (; begun > 1; --begun, grants_.erase(grants_.begin())) {
    if (grants_[1].latest() +
            (loses_may_drop(grants_[0].shape, grants_[1].shape) ? decide::kBlockedKept : kKept) >
        tick)
      break;
  }
  for (int hop = 0; hop < std::ssize(grants_.front().shape); ++hop) {
    if (grants_.front().shape[hop].kind == decide::Hop::kFunction)
      core.set_rules(hop, rules_of(hop, begun, tick));
  }
  for (size_t index = 1; index < begun; ++index) {
    const Nanos end = grants_[index].latest() + decide::kStallLimit;
    until = std::min(until, end > tick ? end : kForever);
  }
  return until;
}

void Grants::date_for_witnesses() {
  for (size_t index = 1; index < grants_.size(); ++index)
    note_for_witnesses(grants_[index - 1], grants_[index]);
}

bool Grants::may_have_held(int hop, bool decide::Rules::* permission, Bounds entered) const {
  for (size_t index = 0; index < grants_.size(); ++index) {
    if (grants_[index].shape[hop].rules.*permission &&
        (index == 0 || grants_[index].earliest() <= entered.hi) &&
        (index + 1 == grants_.size() || entered.lo <= grants_[index + 1].latest() + verify::kClockError))
      return true;
  }
  return false;
}

void Grants::note_for_witnesses(const Grant& before, const Grant& grant) {
  const pb::Chain& chain = *grant.change.chain;
  for (int function = 0; function < chain.functions_size(); ++function) {
    const pb::Function& had = before.change.chain->functions(function);
    const pb::Function& has = chain.functions(function);
    if (std::ranges::equal(had.allow(), has.allow())) continue;
    news_[{function, chain.version()}] = {
        .gained = {beyond(had, has), std::max(grant.earliest(), grant.change.vouched) + Change::kHeardWithin},
        .lost = {beyond(has, had), grant.earliest() + verify::kClockError + decide::kStallLimit}};
  }
}

void Grants::note_if_undated(const Grant& before, const Grant& grant) {
  if (grant.earliest() + 2 * Change::kHeardWithin >= grant.latest()) return;
  for (int hop = 0; hop < std::ssize(grant.shape); ++hop) {
    const decide::Rules& had = before.shape[hop].rules;
    const decide::Rules& has = grant.shape[hop].rules;
    undated_.push_back({hop,
                        {grant.earliest(), grant.latest()},
                        has.may_drop != had.may_drop,
                        has.may_send != had.may_send});
  }
}

// What entered under earlier permissions has its time to leave.
decide::Rules Grants::rules_of(int hop, size_t end, Nanos time) const {
  decide::Rules rules = grants_[end - 1].shape[hop].rules;
  for (size_t index = 0; index + 1 < end; ++index) {
    const decide::Rules& earlier = grants_[index].shape[hop].rules;
    const Nanos ended = grants_[index + 1].latest();
    if (earlier.may_drop && !grants_[index + 1].shape[hop].rules.may_drop)
      rules.holds_until = ended + decide::kBlockedKept;
    if (time >= ended + decide::kStallLimit) continue;
    rules.may_drop |= earlier.may_drop;
    rules.may_send |= earlier.may_send;
    rules.may_answer |= earlier.may_answer;
    rules.rewrites |= earlier.rewrites;
    rules.recuts |= earlier.recuts;
    rules.keeps_addresses &= earlier.keeps_addresses;
  }
  const auto may_drop = [&](size_t grant) { return grants_[grant].shape[hop].rules.may_drop; };
  for (size_t index = 0; rules.may_drop && index < end; ++index) {
    if (may_drop(index)) continue;
    if (index == 0 || may_drop(index - 1))
      rules.without_drops.emplace_back(index == 0 ? kLongAgo : grants_[index].latest() + verify::kClockError,
                                       0);
    rules.without_drops.back().second = index + 1 < end ? grants_[index + 1].earliest() : kForever;
  }
  return rules;
}

bool Grants::changes_names(int hop, Nanos time) const {
  return std::ranges::adjacent_find(grants_, [&](const Grant& before, const Grant& grant) {
           return grant.earliest() <= time + Change::kHeardWithin &&
                  time < grant.latest() + kKept + Change::kHeardWithin &&
                  grant.shape[hop].rules.rewrites != before.shape[hop].rules.rewrites;
         }) != grants_.end();
}

// A withdrawal that this verifier does not know was over before its checkpoint.
Nanos Grants::holds_until(uint32_t version, int function, Permissions permission) const {
  Nanos until = kLongAgo;
  for (const auto& [of, news] :
       std::ranges::subrange(news_.lower_bound({function, 0}), news_.upper_bound({function, version}))) {
    if ((news.lost.permissions & permission) != 0) until = news.lost.from;
  }
  return until;
}

Grants::News Grants::unheard_of(uint32_t version, int function, Nanos time) const {
  News all;
  for (auto next = news_.upper_bound({function, version});
       next != news_.end() && next->first.first == function; ++next) {
    for (const auto part : {&News::gained, &News::lost}) {
      const News::Part& each = next->second.*part;
      if (each.from >= time) continue;
      (all.*part).permissions |= each.permissions;
      (all.*part).from = std::min((all.*part).from, each.from);
    }
  }
  return all;
}

}  // namespace cw::recover
