#include "verify/copies.h"

#include "verify/notebook.h"

namespace cw::verify {
namespace {

// An endless group remembers its first blocks and its last.
constexpr size_t kMostBlocks = 32;

// A hop times its packets only to within a run, so it may confuse a copy with a group that is this far off.
constexpr Nanos kReach = tap::kMaxRunTime + kClockError;

void note_crowd(CopyGroup& group, const Copies::Sent& sent) {
  while (!group.inside.empty() && group.inside.front() < sent.time) group.inside.pop();
  group.inside.push(sent.last_seen + sent.blur);
  CopyGroup::Crowd& crowd = group.crowd;
  if (sent.time > crowd.since + 2 * kLongestCount) crowd = {sent.time, 0, crowd.most};
  crowd.most = std::max<uint64_t>(crowd.most, group.inside.size());
}

// Until when a missing packet may be in its hop. Its own limit is shorter if a blind tap may have missed it.
Nanos held_until(const Evidence& evidence, const Missing& missing) {
  const Nanos stalled = evidence.deadline(missing.hop, missing.sent_by, kStallLimit);
  if (missing.overtaken == kForever) return stalled;
  return std::min(stalled, evidence.deadline(missing.hop, missing.overtaken, kOvertakenLimit));
}

}  // namespace

Nanos Copies::open_until(const CopyGroup& group) const {
  Nanos until = group.until;
  for (const Ref ref : group.awaited) {
    if (const Missing* missing = evidence_.find(ref))
      until = std::max(until, held_until(evidence_, *missing));
  }
  return until;
}

// Of each hop's missing copies it keeps the last, and the one of the others that is awaited longest.
void Copies::keep_open_for(CopyGroup& group, Ref missing) const {
  const auto limit = [&](Ref ref) {
    const Missing* each = evidence_.find(ref);
    return each != nullptr ? held_until(evidence_, *each) : kLongAgo;
  };
  auto same = group.awaited | std::views::filter([&](Ref each) { return each.hop == missing.hop; });
  if (std::ranges::distance(same) < 2) return group.awaited.push_back(missing);
  *std::ranges::min_element(
      same, {}, [&](Ref each) { return std::pair(limit(each), uint64_t{each.number}); }) = missing;
}

Nanos Copies::closes(const CopyGroup& group) const {
  return std::max(open_until(group) + kTrailing, group.until + kReach);
}

bool Copies::joins(Digest digest, Nanos time) const {
  const auto found = sent_.groups.find(digest);
  if (found != sent_.groups.end() && time <= open_until(*found->second.back())) return true;
  return !resumed_.empty() && resumed_.contains(digest);
}

std::shared_ptr<CopyGroup> Copies::add(const Sent& sent) {
  Groups& groups = sent_.groups[sent.digest];
  if (groups.empty() || sent.time > open_until(*groups.back())) {
    const bool resumed = !resumed_.empty() && resumed_.erase(sent.digest) > 0;
    groups.push_back(std::make_shared<CopyGroup>(CopyGroup{.tag = sent.tag,
                                                           .first_sent = sent.time,
                                                           .resumed = resumed,
                                                           .in_step = resumed && in_step_.at(sent.digest),
                                                           .harmed = resumed}));
    sent_.reviews.push({sent.time, sent.digest});
  }
  const std::shared_ptr<CopyGroup> group = groups.back();
  if (group->packets > 0) note_repeat(sent.digest, group->last_run, sent.run, sent.last_seen);
  Nanos waited_until = group->packets > 0 ? group->until : kForever;
  for (const Ref ref : group->awaited) {
    const Missing* missing = evidence_.find(ref);
    if (missing == nullptr) continue;
    group->longest = std::max(group->longest, held_until(evidence_, *missing) - missing->sent);
    waited_until = std::max(waited_until, evidence_.limit(ref.hop, *missing, false));
  }
  if (sent.time > group->until + kReach) group->unbroken_since = sent.time;
  group->endless |= sent.time - group->first_sent > kLongestCopies + group->longest;
  group->longest = std::max(group->longest, sent.last_seen - sent.time);
  group->last_run = sent.run;
  // One copy too many can pass down a stream unseen, and makes its packets seem to leave sooner than they do.
  const bool wary = sent.time <= group->missed_at + kLongestCount;
  count(*group, sent.time, sent.last_seen + (wary ? sent.blur : 0));
  if (group->has_copies()) note_crowd(*group, sent);
  watching_until_ = std::max(watching_until_, group->until);
  note_connection(*group);
  add_block(group, {sent.home, sent.time});
  // The earlier blocks did not wait for this copy, so no range may reach back to them.
  if (sent.time > waited_until) group->blocks.erase(group->blocks.begin(), group->blocks.end() - 1);
  if (const auto found = group->packets == 1 ? found_.find(sent.digest) : found_.end();
      found != found_.end() && std::max(sent.time, now_) <= found->second.until) {
    for (const CopyGroup::Block& block : found->second.blocks) add_suspect(group, block);
  }
  return group;
}

void Copies::count(CopyGroup& group, Nanos entered, Nanos last_seen) {
  if (++group.packets == 2) group.second_sent = entered;
  group.last_sent = entered;
  group.until = std::max(group.until, last_seen);
  CopyGroup::Exposure& exposure = group.exposure;
  bool unbounded = group.resumed && !group.in_step && entered <= group.first_sent + kReach;
  const Nanos counted = exposure.last_trouble;
  for (PointLog& log : evidence_.logs) {
    unbounded |=
        log.trouble.blind(entered - kReach, last_seen) || log.trouble.guessed(entered - kReach, last_seen);
    for (const Trouble::Budget& budget : log.trouble.budgets(entered - kReach, last_seen)) {
      if (budget.from > counted) exposure.lapsed += budget.packets;
      exposure.last_trouble = std::max(exposure.last_trouble, last_seen);
    }
  }
  if (unbounded) {
    ++exposure.unbounded;
    exposure.crowd = std::max(exposure.crowd, group.at_once());
    exposure.last_trouble = std::max(exposure.last_trouble, last_seen);
  }
  if (exposure.last_trouble > kLongAgo) group.troubled_at = std::min(group.troubled_at, entered);
}

void Copies::note_connection(const CopyGroup& group) {
  if (group.has_copies()) windows_by_tag_[group.tag].add(group.first_sent, closes(group));
}

// A block hears of a group only once that spans more than it.
void Copies::add_block(const std::shared_ptr<CopyGroup>& group, CopyGroup::Block block) {
  auto& blocks = group->blocks;
  if (!blocks.empty() && blocks.back().home.serial == block.home.serial) return;
  if (blocks.size() == 1 && !group->resumed) {
    // A block with a missing packet has notes until its verdict, which a finding may have brought by now.
    const Home& first = blocks.front().home;
    if (Notes* notes = group->first_awaited ? notebook_.find(first.serial) : &notebook_.of(first))
      notes->groups.push_back(group);
  }
  if (!blocks.empty() || group->resumed) notebook_.of(block.home).groups.push_back(group);
  if (blocks.size() == kMostBlocks) blocks.erase(blocks.begin() + kMostBlocks / 2);
  blocks.push_back(block);
}

void Copies::add_suspect(const std::shared_ptr<CopyGroup>& group, CopyGroup::Block block) {
  auto& blocks = group->blocks;
  if (std::ranges::any_of(blocks, [&](const auto& each) { return each.home.serial == block.home.serial; }))
    return;
  add_block(group, block);
  std::ranges::rotate(blocks, blocks.end() - 1);
}

void Copies::note_found(const Missing& missing) {
  if (!missing.home || missing.foreign || missing.home->serial == Home::kNobody) return;
  if (missing.group && missing.group->endless) return;
  std::vector<CopyGroup::Block> blocks{{*missing.home, missing.sent}};
  if (missing.group) {
    missing.group->found_until = std::max(missing.group->found_until, missing.found_until);
    std::ranges::copy_if(
        missing.group->blocks, std::back_inserter(blocks),
        [&](const CopyGroup::Block& block) { return block.first_sent + kLongestCount > missing.sent; });
  }
  Nanos& reach = notebook_.of(*missing.home).reach;
  reach = std::max(reach, missing.found_until);

  const Digest digest = name(missing.digest);
  if (const auto groups = sent_.groups.find(digest); groups != sent_.groups.end()) {
    for (const std::shared_ptr<CopyGroup>& group : groups->second) {
      if (group == missing.group || group->first_sent > missing.found_until ||
          group->last_sent < missing.sent)
        continue;
      for (const CopyGroup::Block& block : blocks) add_suspect(group, block);
    }
  }
  if (missing.found_until > now_) found_[digest] = {missing.found_until, std::move(blocks)};
}

void Copies::await(CopyGroup& group, Ref missing) {
  if (group.blocks.size() == 1 && !std::exchange(group.first_awaited, true))
    notebook_.of(group.blocks.front().home);
  keep_open_for(group, missing);
  group.missed_at = group.until;
  watching_until_ = std::max(watching_until_, open_until(group));
  note_connection(group);
}

void Copies::extend(CopyGroup& group, Nanos until) {
  group.until = std::max(group.until, until);
  watching_until_ = std::max(watching_until_, until);
  note_connection(group);
}

void Copies::add_extra(uint8_t hop, const Extra& extra, bool another) {
  const uint8_t point = hop + 1;
  Groups& groups = extra_.groups[name(extra.digest)];
  if (groups.empty() || extra.arrived > open_until(*groups.back())) {
    groups.push_back(std::make_shared<CopyGroup>(CopyGroup{
        .tag = extra.tag, .first_sent = extra.arrived, .troubled_at = extra.arrived, .first_point = point}));
    extra_.reviews.push({extra.arrived, name(extra.digest)});
  }
  CopyGroup& group = *groups.back();
  group.first_point = std::min(group.first_point, point);
  group.resumed |= extra.segment.run < evidence_.logs[point].first_new_run && group.packets > 0;
  if (another || group.packets == 0) count(group, extra.arrived, extra.last_seen);
  group.until = std::max(group.until, extra.last_seen);
  if (extra.follower && !extra.follower->blocked) keep_open_for(group, *extra.follower);
}

void Copies::note_inside(Nanos sent, Nanos last_seen) {
  if (last_seen > sent + kOvertakenLimit) slow_.add(sent, last_seen);
}

void Copies::renumber(const Home& home) {
  for (auto& [digest, groups] : sent_.groups) {
    for (const std::shared_ptr<CopyGroup>& group : groups) {
      for (CopyGroup::Block& block : group->blocks) {
        if (block.home.serial == home.serial) block.home = home;
      }
    }
  }
}

CopyGroup* Copies::group_at(Digest digest, Nanos arrived, Nanos seen) {
  const auto found = sent_.groups.find(name(digest));
  if (found == sent_.groups.end()) return nullptr;
  for (const std::shared_ptr<CopyGroup>& group : found->second | std::views::reverse) {
    if (group->first_sent <= seen && arrived <= end_of(*group)) return group.get();
  }
  return nullptr;
}

void Copies::harm(const Missing& missing) {
  if (missing.group) missing.group->harmed = true;
  // Its trace did not come up to the tagger as one of these, but that is only how the hops above chose. A
  // lone one that went missing may be this packet too, taken for a blocked copy's return.
  CopyGroup* group = missing.foreign ? group_at(missing.digest, missing.sent, missing.sent_by) : nullptr;
  if (group == nullptr || !(group->has_copies() || group->first_awaited)) return;
  group->harmed = true;
  if (group->blocks.size() != 1) return;
  // A block with a missing packet has notes until its verdict.
  const Home& home = group->blocks.front().home;
  Notes* notes = group->first_awaited ? notebook_.find(home.serial) : nullptr;
  if (group->has_copies() && missing.sent <= group->until) notes = &notebook_.of(home);
  if (notes != nullptr) notes->add({.reason = Reason::kIdenticalCopies}, std::nullopt);
}

void Copies::doubt_blocked(const Missing& blocked, std::optional<Ref> below) {
  if (!blocked.home || blocked.home->flow == kStrayFlow) return;
  if (Notes* notes = notebook_.find(blocked.home->serial)) notes->unblocked.push_back({blocked.hop, below});
}

// Among copies, the one that is missing further down may be another, and spoils its own group.
void Copies::doubt_let_go(const Missing& blocked, const Extra& extra) {
  if (extra.follower && !extra.follower->blocked && window(blocked.hop, extra).group == nullptr)
    doubt_blocked(blocked, extra.follower);
}

Copies::Window Copies::window(const Missing& missing) const {
  return window(name(missing.digest), missing.hop, missing.sent, missing.sent_by, missing.led);
}

// An old one that stood for a later copy would leave that one's arrival over, long after the replay began.
Copies::Window Copies::window(uint8_t hop, const Extra& extra) const {
  if (extra.old) return {};
  return window(name(extra.digest), hop, extra.arrived, extra.seen_by, false);
}

// Of the groups that passed the point near that time, and those that overlap these.
Copies::Window Copies::window(Digest digest, size_t point, Nanos from, Nanos to, bool was_extra) const {
  Window window;
  const auto of = [&](const Table& table) {
    const auto found = table.groups.find(digest);
    return found == table.groups.end() ? std::span<const std::shared_ptr<CopyGroup>>()
                                       : std::span(found->second.data(), found->second.size());
  };
  const std::array lists{of(sent_), of(extra_)};
  Nanos until = kLongAgo;
  const auto take = [&](Nanos first, Nanos last, const auto& fits) {
    for (const auto& groups : lists) {
      if (groups.empty()) continue;
      auto next = std::ranges::upper_bound(groups, std::min(last, now_), {}, &CopyGroup::first_sent);
      while (next != groups.begin() && closes(**std::prev(next)) >= first) {
        CopyGroup& group = **--next;
        if (group.first_point > point || !fits(group)) continue;
        if (window.group == nullptr || group.exposure.most() > window.group->exposure.most())
          window.group = &group;
        window.last_trouble = std::max(window.last_trouble, group.exposure.last_trouble);
        window.at_once = std::max(window.at_once, group.at_once());
        window.since = std::min(window.since, group.first_sent);
        window.until = std::max(window.until, group.until);
        window.closes = std::max(window.closes, closes(group));
        until = std::max(until, open_until(group));
      }
    }
  };
  take(from, to, [&](const CopyGroup& group) {
    // A lone one counts if it is another packet than this.
    const bool another = group.first_point > 0 ? !was_extra : was_extra && group.awaited.empty();
    return group.has_copies(now_) || (another && open_until(group) >= from);
  });
  for (std::pair known(kForever, kLongAgo);
       lists[0].size() + lists[1].size() > 1 && known != std::pair(window.since, until);) {
    known = {window.since, until};
    take(known.first, known.second + kReach, [&](const CopyGroup& group) {
      return group.has_copies(now_) || (group.first_sent <= known.second && open_until(group) >= known.first);
    });
  }
  return window;
}

Nanos Copies::closes_for_connection(Tag tag, const Extra& extra) const {
  const auto found = windows_by_tag_.find(tag);
  if (found == windows_by_tag_.end()) return kLongAgo;
  const Nanos closes = found->second.end_of_those_begun_by(extra.seen);
  return closes >= extra.arrived ? closes : kLongAgo;
}

void Copies::note_repeat(Digest digest, RunId earlier, RunId run, Nanos last_seen) {
  auto streak = streaks_.find(digest);
  if (earlier < last_cut_ && last_cut_ <= run) {
    streak = streaks_.try_emplace(digest).first;
    if (std::exchange(streak->second.last_span, run) != run) spans_.push({earlier, run, digest});
  }
  if (streak != streaks_.end()) streak->second.until = std::max(streak->second.until, last_seen);
}

Copies::Spanning Copies::spanning(RunId cut, Nanos old_until) const {
  Spanning spanning;
  for (const Span& span : spans_) {
    if (cut <= span.from || span.to < cut) continue;
    spanning.digests.push_back(span.digest);
    spanning.until = std::max(spanning.until, streaks_.at(span.digest).until + kReach);
    if (const auto groups = sent_.groups.find(span.digest); groups != sent_.groups.end())
      spanning.until = std::max(spanning.until, closes(*groups->second.back()));
  }
  const auto troubled = [&](Digest digest) {
    Nanos since = streaks_.at(digest).troubled_at;
    for (const Table* table : {&sent_, &extra_}) {
      const auto found = table->groups.find(digest);
      for (const std::shared_ptr<CopyGroup>& group : found != table->groups.end() ? found->second : Groups())
        since = std::min(since, group->troubled_at);
    }
    return since <= old_until;
  };
  spanning.in_step = std::ranges::stable_partition(spanning.digests, troubled).size();
  return spanning;
}

void Copies::resume(const Spanning& spanning) {
  resumed_.insert(spanning.digests.begin(), spanning.digests.end());
  for (size_t left = spanning.digests.size(); const Digest digest : spanning.digests)
    in_step_.emplace(digest, left-- <= spanning.in_step);
}

void Copies::forget_before(Table& table, Nanos time) {
  while (!table.reviews.empty() && table.reviews.front().first < time) {
    const Digest digest = table.reviews.front().second;
    table.reviews.pop();
    Groups& groups = table.groups.at(digest);
    // A later one's window may reach back to it, by way of a packet that is in no group yet.
    const Nanos closed = closes(*groups.front());
    const bool linked = groups.size() > 1 || (&table == &sent_ ? extra_ : sent_).groups.contains(digest);
    const Nanos end =
        std::max(closed + (linked ? kLongestCount : kOvertakenLimit), inside_until(closed) + kReach);
    if (end >= time) {
      table.reviews.push({std::min(end, time + kOvertakenLimit), digest});
      continue;
    }
    if (const auto streak = streaks_.find(digest); streak != streaks_.end())
      streak->second.troubled_at = std::min(streak->second.troubled_at, groups.front()->troubled_at);
    if (groups.size() > 1) {
      groups.erase(groups.begin());
    } else {
      table.groups.erase(digest);
      if (table.groups.empty()) table.groups = {};
    }
  }
}

void Copies::forget_before(Nanos time) {
  forget_before(sent_, time);
  forget_before(extra_, time);
  if (sent_.groups.empty()) watching_until_ = kLongAgo;
  if (time < next_sweep_) return;
  next_sweep_ = std::min(time, kForever / 2) + kSecond;
  slow_.forget_before(time);
  erase_if(found_, [&](const auto& each) { return each.second.until < time; });
  for (auto& [tag, windows] : windows_by_tag_) windows.forget_before(time);
  erase_if(windows_by_tag_, [](const auto& each) { return each.second.empty(); });
}

void Copies::forget_cuts_before(RunId run) {
  for (; !spans_.empty() && spans_.front().to < run; spans_.pop()) {
    const auto streak = streaks_.find(spans_.front().digest);
    if (streak->second.last_span == spans_.front().to) streaks_.erase(streak);
  }
}

}  // namespace cw::verify
