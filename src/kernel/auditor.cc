#include "kernel/auditor.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <algorithm>

#include "kernel/netlink.h"
#include "kernel/shapers.h"
#include "os/clock.h"

namespace cw::kernel {
namespace {

using Direction = Point::Direction;

// An interface's offloads and its peer's namespace may change with no news.
constexpr Nanos kDescribeEvery = 5 * kSecond;

constexpr int kRestOverWork = 8;

uint32_t key_of(int interface, Direction direction) {
  return hook_key(interface, direction == Direction::kTx);
}

std::vector<HookCounts> one_for_each_cpu() { return std::vector<HookCounts>(libbpf_num_possible_cpus()); }

}  // namespace

Auditor::Auditor(Program program)
    : program_(std::move(program)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Auditor::begin(int interface, Direction direction, std::set<int> shapers, bool by_tcx) {
  const uint32_t key = key_of(interface, direction);
  bpf_map_update_elem(program_.map("hook_counts"), &key, one_for_each_cpu().data(), BPF_NOEXIST);
  const std::lock_guard lock(mutex_);
  hooks_[key] = std::make_shared<Hook>(Hook{interface, direction, std::move(shapers), io::monotonic_now()});
  if (by_tcx) hooks_[key]->tcx.emplace();
  if (hooks_.size() == 1) changed_.notify_one();
}

void Auditor::end(int interface, Direction direction) {
  const uint32_t key = key_of(interface, direction);
  const std::lock_guard lock(mutex_);
  hooks_.erase(key);
  bpf_map_delete_elem(program_.map("hook_counts"), &key);
}

Auditor::News Auditor::take_news() {
  const std::lock_guard lock(mutex_);
  News news = std::exchange(news_, {});
  for (const auto& [key, hook] : hooks_) news.through = std::min(news.through, hook->through);
  return news;
}

void Auditor::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "cw-audit");
  const Netlink::KeptSocket socket;
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !hooks_.empty(); }) && !stop.stop_requested()) {
    const auto hooks = hooks_;
    lock.unlock();
    const Nanos before = io::read_clock(CLOCK_THREAD_CPUTIME_ID);
    for (const auto& [key, hook] : hooks) audit(*hook);
    const Nanos work = io::read_clock(CLOCK_THREAD_CPUTIME_ID) - before;
    lock.lock();
    const std::chrono::nanoseconds rest(std::max(kSampleEvery, kRestOverWork * work));
    changed_.wait_for(lock, stop, rest, [] { return false; });
  }
}

// If the link has begun to cut frames, it may have done so since it was last described. Another counter
// starts a new balance.
void Auditor::describe(Hook& hook) const {
  const HookCounts counts = counts_of(hook);
  const std::optional<LinkCounter> counter = LinkCounter::of(hook.interface, hook.direction);
  const bool whole = counter && counter->whole && hook.shapers.empty();
  if (hook.whole && !whole) hook.offset += hook.when_described.whole - hook.when_described.cut;
  if (!hook.whole && whole) hook.offset += counts.cut - counts.whole;
  if (!counter || !hook.counter || counter->source != hook.counter->source) hook.balance.reset();
  hook.counter = counter;
  hook.whole = whole;
  hook.when_described = counts;
  hook.described_at = io::monotonic_now();
}

HookCounts Auditor::counts_of(const Hook& hook) const {
  const uint32_t key = key_of(hook.interface, hook.direction);
  std::vector<HookCounts> counts = one_for_each_cpu();
  bpf_map_lookup_elem(program_.map("hook_counts"), &key, counts.data());
  HookCounts sum;
  for (const HookCounts& each : counts) sum = {sum.whole + each.whole, sum.cut + each.cut};
  return sum;
}

uint64_t Auditor::seen(const Hook& hook) const {
  const HookCounts counts = counts_of(hook);
  return hook.offset + (hook.whole ? counts.whole : counts.cut);
}

// An interface that cannot be read has gone, or its peer has moved. The first is news to Hooks.
void Auditor::audit(Hook& hook) {
  const Nanos now = io::monotonic_now();
  if (now >= hook.described_at + kDescribeEvery) describe(hook);
  std::optional<Nanos> since;
  Balance::Sample sample{.time = now};
  std::optional<uint64_t> delivered;
  if (hook.counter) {
    sample.seen_before = seen(hook);
    delivered = hook.counter->read();
    sample.seen_after = seen(hook);
  }
  if (delivered) {
    sample.delivered = *delivered;
    if (!hook.balance) hook.balance.emplace(hook.counter->exact, now);
    since = hook.balance->add(sample, [&] {
      uint64_t frames = hook.direction == Direction::kTx ? queue_length(hook.interface) : 0;
      for (const int shaper : hook.shapers) frames += queue_length(shaper);
      return frames;
    });
  }
  const Nanos through = delivered ? hook.balance->through() : now;
  if (!delivered || through < now) hook.described_at = kLongAgo;

  const std::optional<Tcx::List> tcx_before = hook.tcx;
  if (hook.tcx) hook.tcx = Tcx{hook.interface, hook.direction}.list();

  const std::lock_guard lock(mutex_);
  if (hook.tcx != tcx_before) {
    news_.reordered.insert(hook.interface);
    news_.reordered_since = std::min(news_.reordered_since, hook.through);
  }
  hook.through = through;
  const auto current = hooks_.find(key_of(hook.interface, hook.direction));
  if (since && current != hooks_.end() && current->second.get() == &hook)
    news_.bypasses.push_back({hook.interface, hook.direction, *since});
}

}  // namespace cw::kernel
