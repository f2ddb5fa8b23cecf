#include "raft/driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "raft/beat.h"
#include "raft/layout.h"

namespace cw::raft {
namespace {

constexpr int kFullDiskRetryTicks = 40;

size_t bytes_to_apply(const std::vector<std::shared_ptr<Group>>& groups) {
  size_t bytes = 0;
  for (const auto& group : groups) {
    const Core& core = group->replica().core();
    bytes += core.log.bytes_between(core.state.applied(), core.commit);
  }
  return bytes;
}

}  // namespace

Driver::Driver(Runtime& runtime, Store& store, HostOptions options)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      transport_(runtime, options_.address, [this](const Address& from, pb::Message& message) {
        written_off_.erase(from);
        if (Group* group = find(message.group())) {
          group->replica().receive(from, message);
          wake(message.group());
        }
      }) {}

void Driver::start() {
  (void)check(open_all());
  runtime_.after(kTick, [this] { tick(1); });
}

Status Driver::join(GroupId id, const Addresses& founders, Milestone passed) {
  if (!health_ || groups_.contains(id)) return health_;
  if (!founders.empty() && std::ranges::find(founders, address()) == founders.end()) {
    return fail(Code::kInvalid, "{} is not a founder of group {}", address(), id);
  }
  Status written = founders.empty() ? write_blank(store_, id, passed) : write_seed(store_, id, founders);
  return written ? check(open(id)) : written;
}

Status Driver::leave(GroupId id) {
  Group* group = find(id);
  if (group == nullptr) return health_;
  group->close();
  Status erased = group->replica().core().log.erase();
  groups_.erase(id);
  return check(std::move(erased));
}

void Driver::write_off(const Address& member) {
  if (member == address()) return;
  written_off_.insert(member);
  for (const auto& [id, group] : groups_) {
    group->replica().core().written_off.insert(member);
    wake(id);
  }
}

Group* Driver::find(GroupId id) const {
  const auto found = groups_.find(id);
  return found == groups_.end() ? nullptr : found->second.get();
}

std::vector<GroupId> Driver::ids() const {
  std::vector<GroupId> ids;
  ids.reserve(groups_.size());
  for (const auto& [id, group] : groups_) ids.push_back(id);
  return ids;
}

void Driver::wake(GroupId id) {
  if (awake_.empty()) runtime_.after(0, [this] { flush(); });
  awake_.insert(id);
}

Status Driver::open_all() {
  if (Status usable = store_.failure(); !usable) return usable;
  const auto ids = layout::list_groups(store_);
  if (!ids) return ids.error();
  for (const GroupId id : *ids) {
    if (Status opened = open(id); !opened) return opened;
  }
  return {};
}

Status Driver::open(GroupId id) {
  auto group = std::make_shared<Group>(runtime_, store_, id, address(), options_.limits);
  if (Status loaded = group->load(options_.make_machine); !loaded) return loaded;
  group->replica().core().written_off = written_off_;
  groups_[id] = std::move(group);
  wake(id);
  return {};
}

// Every group beats on the same tick, so that their heartbeats share envelopes.
void Driver::tick(int count) {
  for (; count > 0; --count) {
    ++ticks_;
    if (!health_ && ticks_ % kFullDiskRetryTicks == 0) retry_full_disk();
    if (!health_ || !check(store_.failure())) continue;
    for (const auto& [id, group] : groups_) {
      group->tick(ticks_);
      wake(id);
    }
  }
  // With no election in sight it wakes only to beat.
  const bool calm =
      std::ranges::all_of(groups_, [](const auto& group) { return group.second->replica().calm(); });
  if (!calm || ticks_ % kHeartbeatTicks != 0) return runtime_.after(kTick, [this] { tick(1); });
  after_beats(runtime_, 1, [this] { tick(kHeartbeatTicks); });
}

// Starts the sync first, so that the disk works while commands are applied.
void Driver::flush() {
  std::vector<std::shared_ptr<Group>> awake;
  for (const GroupId id : std::exchange(awake_, {})) {
    if (const auto found = groups_.find(id); found != groups_.end()) awake.push_back(found->second);
  }
  for (const auto& group : awake) {
    group->replica().flush();
    Core& core = group->replica().core();
    if (!check(store_.failure()) || !check(core.failure)) return;
    transport_.post(core.outbox);
  }
  transport_.flush();
  if (std::ranges::any_of(awake, [](const auto& group) { return group->replica().needs_sync(); })) sync();
  has_warned_ = !has_warned_ && warn_busy(bytes_to_apply(awake) / kBytesPerBusyTick);
  for (const auto& group : awake) {
    if (has_warned_ || (check(group->apply()) && group->has_more_to_apply()))
      wake(group->replica().core().group);
  }
}

bool Driver::warn_busy(size_t ticks) {
  if (ticks < kLeastBusyTicks) return false;
  bool leads = false;
  for (const auto& [id, group] : groups_) {
    if (group->replica().leader() == nullptr) continue;
    group->replica().leader()->warn_busy(static_cast<int>(std::min<size_t>(ticks, kSilenceTicks)));
    transport_.post(group->replica().core().outbox);
    leads = true;
  }
  transport_.flush();
  return leads;
}

void Driver::sync() {
  if (std::exchange(syncing_, true)) return;
  std::vector<std::weak_ptr<Group>> covered;
  for (const auto& [id, group] : groups_) {
    if (!group->replica().needs_sync()) continue;
    group->replica().sync_started();
    covered.push_back(group);
  }
  auto result = std::make_shared<Status>();
  runtime_.offload([&store = store_, result] { *result = store.sync(); },
                   [this, result, covered = std::move(covered)] {
                     syncing_ = false;
                     if (!check(*result)) return;
                     for (const auto& weak : covered) {
                       const auto group = weak.lock();
                       if (!group) continue;
                       group->replica().sync_finished();
                       wake(group->replica().core().group);
                     }
                     for (const auto& [id, group] : groups_) {
                       if (group->replica().needs_sync()) wake(id);
                     }
                   });
}

// What is in memory may now be ahead of the disk, so none of it is kept.
Status Driver::check(Status status) {
  if (status || !health_) return status;
  health_ = status;
  for (const auto& [id, group] : groups_) group->close();
  // A machine may be on the stack, so it is destroyed later.
  runtime_.after(0, [closed = std::exchange(groups_, {})] {});
  if (status.error().code == Code::kLimit) {
    spdlog::warn("the replicas are waiting for room: {}", status.error().message);
  } else if (options_.stopped) {
    runtime_.after(0, [this] { options_.stopped(health_.error()); });
  }
  return status;
}

void Driver::retry_full_disk() {
  if (health_.error().code != Code::kLimit || syncing_) return;
  const Status reopened = store_.reopen();
  if (!reopened && reopened.error().code == Code::kLimit) return;
  health_ = {};
  if (check(reopened) && check(open_all())) spdlog::info("the disk has room again");
}

}  // namespace cw::raft
