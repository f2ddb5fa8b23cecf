#include "kernel/auditor.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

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

// The one thread for all of a process's auditors in a network namespace. To wake costs more than to sample.
class Auditor::Rounds {
 public:
  static std::shared_ptr<Rounds> join(Auditor& auditor) {
    static std::mutex mutex;
    static std::map<ino_t, std::weak_ptr<Rounds>> by_space;
    struct stat space{};
    stat("/proc/thread-self/ns/net", &space);
    const std::lock_guard lock(mutex);
    std::shared_ptr<Rounds> rounds = by_space[space.st_ino].lock();
    if (!rounds) by_space[space.st_ino] = rounds = std::make_shared<Rounds>();
    const std::lock_guard own(rounds->mutex_);
    rounds->auditors_.push_back(&auditor);
    return rounds;
  }

  void leave(Auditor& auditor) {
    const std::lock_guard lock(mutex_);
    std::erase(auditors_, &auditor);
  }

  void hurry() { eventfd_write(wake_.get(), 1); }

 private:
  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "cw-audit");
    const Netlink::KeptSocket socket;
    const std::stop_callback wakes(stop, [this] { hurry(); });
    while (!stop.stop_requested()) {
      const Nanos before = io::read_clock(CLOCK_THREAD_CPUTIME_ID);
      const bool in_doubt = audit_all();
      const Nanos work = io::read_clock(CLOCK_THREAD_CPUTIME_ID) - before;
      const Nanos rest = std::max(in_doubt ? kSampleInDoubtEvery : kSampleEvery, kRestOverWork * work);
      eventfd_t ignored = 0;
      if (io::wait_readable(std::array{wake_.get()}, io::monotonic_now() + rest) != 0)
        eventfd_read(wake_.get(), &ignored);
    }
  }

  bool audit_all() {
    const std::lock_guard lock(mutex_);
    return std::ranges::count_if(auditors_, &Auditor::audit_all) > 0;
  }

  std::mutex mutex_;
  std::vector<Auditor*> auditors_;
  io::Descriptor wake_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

Auditor::Auditor(Program program) : program_(std::move(program)), rounds_(Rounds::join(*this)) {}
Auditor::~Auditor() { rounds_->leave(*this); }

void Auditor::begin(const TcFilter& filter, std::set<int> shapers, bool by_tcx) {
  const uint32_t key = key_of(filter.interface, filter.direction);
  bpf_map_update_elem(program_.map("hook_counts"), &key, one_for_each_cpu().data(), BPF_NOEXIST);
  const std::lock_guard lock(mutex_);
  hooks_[key] = std::make_shared<Hook>(Hook{filter, std::move(shapers), io::monotonic_now()});
  if (by_tcx) hooks_[key]->tcx.emplace();
  if (hooks_.size() == 1) rounds_->hurry();
}

void Auditor::end(int interface, Direction direction) {
  const uint32_t key = key_of(interface, direction);
  const std::lock_guard lock(mutex_);
  hooks_.erase(key);
  bpf_map_delete_elem(program_.map("hook_counts"), &key);
}

void Auditor::note_change(int interface, Direction direction) {
  const std::lock_guard lock(mutex_);
  if (const auto hook = hooks_.find(key_of(interface, direction)); hook != hooks_.end())
    hook->second->has_changed = true;
}

Auditor::News Auditor::take_news() {
  const std::lock_guard lock(mutex_);
  News news = std::exchange(news_, {});
  for (const auto& [key, hook] : hooks_) news.through = std::min(news.through, hook->through);
  return news;
}

bool Auditor::audit_all() {
  std::unique_lock lock(mutex_);
  const auto hooks = hooks_;
  lock.unlock();
  bool in_doubt = false;
  for (const auto& [key, hook] : hooks) {
    audit(*hook);
    in_doubt |= hook->balance && hook->balance->is_in_doubt();
  }
  return in_doubt;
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

// Since the last call.
bool Auditor::has_changed(Hook& hook, uint64_t tcx_revision) {
  const bool is_reordered = std::exchange(hook.tcx_revision, tcx_revision) != tcx_revision;
  const std::lock_guard lock(mutex_);
  return std::exchange(hook.has_changed, false) || is_reordered;
}

// A frame that a veth has received meets XDP, then tcx, and then the filters. Taps pass every frame on.
bool Auditor::is_first(const Hook& hook, const std::vector<uint32_t>& tcx_programs) const {
  std::vector<uint32_t> earlier = hook.tcx ? std::vector<uint32_t>() : hook.programs_before();
  earlier.insert(earlier.end(), tcx_programs.begin(), std::ranges::find(tcx_programs, program_.id("on_rx")));
  return std::ranges::all_of(earlier, is_of_a_tap) && !may_have_xdp(hook.interface);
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
  const bool has_backlog = hook.direction == Direction::kRx && hook.counter && hook.counter->exact;
  const Tcx::List tcx = hook.tcx || has_backlog ? Tcx{hook.interface, hook.direction}.list() : Tcx::List();
  if (delivered) {
    sample.delivered = *delivered;
    if (!hook.balance) hook.balance.emplace(hook.counter->exact, now);
    sample.is_first = has_backlog && !has_changed(hook, tcx.revision) &&
                      hook.balance->shows_surplus(sample) && is_first(hook, tcx.programs);
    since = hook.balance->add(sample, [&] {
      uint64_t frames = hook.direction == Direction::kTx ? queue_length(hook.interface) : 0;
      for (const int shaper : hook.shapers) frames += queue_length(shaper);
      return frames;
    });
  }
  const Nanos through = delivered ? hook.balance->through() : now;
  if (!delivered || through < now) hook.described_at = kLongAgo;

  const std::optional<Tcx::List> tcx_before = hook.tcx;
  if (hook.tcx) hook.tcx = tcx;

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
