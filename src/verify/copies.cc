#include "verify/copies.h"

#include "verify/notebook.h"

namespace cw::verify {
namespace {

// An endless group remembers its first blocks and its last.
constexpr size_t kMostBlocks = 32;

}  // namespace

Nanos Copies::open_until(const CopyGroup& group) const {
  const Missing* missing = group.awaited ? evidence_.find(*group.awaited) : nullptr;
  if (missing == nullptr) return group.until;
  return std::max(group.until, evidence_.limit(group.awaited->hop, *missing, false));
}

bool Copies::joins(Digest digest, Nanos time) const {
  if (const auto lone = time <= lone_until_ ? lone_.find(digest) : lone_.end(); lone != lone_.end())
    return time <= lone->second.last_seen;
  const auto found = groups_.find(digest);
  if (found != groups_.end() && time <= open_until(*found->second.back())) return true;
  return !resumed_.empty() && resumed_.contains(digest);
}

void Copies::add_delivered(const Sent& sent) {
  if (groups_.contains(sent.digest) || resumed_.contains(sent.digest) ||
      !lone_.try_emplace(sent.digest, sent).second) {
    add(sent);
    return;
  }
  lone_until_ = std::max(lone_until_, sent.last_seen);
  watching_until_ = std::max(watching_until_, lone_until_);
}

void Copies::give_group(Digest digest) {
  const auto lone = lone_.find(digest);
  if (lone == lone_.end()) return;
  const Sent sent = lone->second;
  lone_.erase(lone);
  add(sent);
}

std::shared_ptr<CopyGroup> Copies::add(const Sent& sent) {
  give_group(sent.digest);
  auto& groups = groups_[sent.digest];
  if (groups.empty() || sent.time > open_until(*groups.back())) {
    const bool resumed = !resumed_.empty() && resumed_.erase(sent.digest) > 0;
    groups.push_back(std::make_shared<CopyGroup>(
        CopyGroup{.first_sent = sent.time, .resumed = resumed, .harmed = resumed}));
    reviews_.push({sent.time, sent.digest});
  }
  const std::shared_ptr<CopyGroup> group = groups.back();
  if (group->packets == 1) group->second_sent = sent.time;
  if (group->packets++ > 0 && group->last_run < last_cut_ && last_cut_ <= sent.run)
    spans_.push({group->last_run, sent.run, sent.digest});
  if (const Missing* missing = group->awaited ? evidence_.find(*group->awaited) : nullptr)
    group->longest = std::max(group->longest, open_until(*group) - missing->sent);
  group->endless |= sent.time - group->first_sent > kLongestCopies + group->longest;
  group->longest = std::max(group->longest, sent.last_seen - sent.time);
  group->until = std::max(group->until, sent.last_seen);
  group->last_run = sent.run;
  watching_until_ = std::max(watching_until_, group->until);
  add_block(group, sent);
  return group;
}

// A block hears of a group only once that spans more than it.
void Copies::add_block(const std::shared_ptr<CopyGroup>& group, const Sent& sent) {
  auto& blocks = group->blocks;
  if (!blocks.empty() && blocks.back().home.serial == sent.home.serial) return;
  if (blocks.size() == 1 && !group->resumed) notebook_.of(blocks.front().home).groups.push_back(group);
  if (!blocks.empty() || group->resumed) notebook_.of(sent.home).groups.push_back(group);
  if (blocks.size() == kMostBlocks) blocks.erase(blocks.begin() + kMostBlocks / 2);
  blocks.push_back({sent.home, sent.time});
}

void Copies::await(CopyGroup& group, Ref missing) {
  group.awaited = missing;
  watching_until_ = std::max(watching_until_, open_until(group));
}

void Copies::renumber(const Home& home) {
  for (auto& [digest, sent] : lone_) {
    if (sent.home.serial == home.serial) sent.home = home;
  }
  for (auto& [digest, groups] : groups_) {
    for (const std::shared_ptr<CopyGroup>& group : groups) {
      for (CopyGroup::Block& block : group->blocks) {
        if (block.home.serial == home.serial) block.home = home;
      }
    }
  }
}

CopyGroup* Copies::group_at(Digest digest, Nanos arrived, Nanos seen) {
  give_group(digest);
  const auto found = groups_.find(digest);
  if (found == groups_.end()) return nullptr;
  for (const std::shared_ptr<CopyGroup>& group : found->second | std::views::reverse) {
    if (group->first_sent <= seen && arrived <= end_of(*group)) return group.get();
  }
  return nullptr;
}

std::vector<Digest> Copies::spanning(RunId cut) const {
  std::vector<Digest> digests;
  for (const Span& span : spans_) {
    if (span.from < cut && cut <= span.to) digests.push_back(span.digest);
  }
  return digests;
}

void Copies::resume(std::span<const Digest> digests) { resumed_.insert(digests.begin(), digests.end()); }

void Copies::forget_before(Nanos time) {
  while (!reviews_.empty() && reviews_.front().first < time) {
    const Digest digest = reviews_.front().second;
    reviews_.pop();
    auto& groups = groups_.at(digest);
    if (const Nanos end = end_of(*groups.front()); end >= time) {
      reviews_.push({std::min(end, time + kOvertakenLimit), digest});
    } else if (groups.size() > 1) {
      groups.erase(groups.begin());
    } else {
      groups_.erase(digest);
    }
  }
  if (!lone_.empty() && (lone_until_ + kTrailing < time || time >= next_sweep_)) {
    next_sweep_ = std::min(time, kForever / 2) + kSecond;
    erase_if(lone_, [&](const auto& each) { return each.second.last_seen + kTrailing < time; });
    if (lone_.empty()) lone_ = {};
  }
  if (groups_.empty() && lone_.empty()) watching_until_ = kLongAgo;
}

void Copies::forget_cuts_before(RunId run) {
  while (!spans_.empty() && spans_.front().to < run) spans_.pop();
}

}  // namespace cw::verify
