#include "kernel/brake.h"

#include <linux/filter.h>
#include <linux/if_tun.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "kernel/pace.h"
#include "kernel/programs/gate_layout.h"
#include "os/clock.h"

namespace cw::kernel {
namespace {

// More small frames than fill the largest buffer that Linux gives without privilege.
constexpr int kQueueLength = 1 << 14;

// A queue is slower than the slowest process, so the line shortens.
constexpr Nanos kPerPacket = Pace::kSlowest * 5 / 4;
constexpr tc_ratespec kRate{.linklayer = TC_LINKLAYER_ETHERNET,
                            .overhead = kPerPacket * kBytesPerNanosecond,
                            .rate = kSecond * kBytesPerNanosecond};
constexpr uint32_t kBurst = kMillisecond / 64;  // In the scheduler's ticks.

// Each class takes longer to add than the last. These slots' take a few seconds in all.
constexpr size_t kMostSlots = 512;

// Adding a queue takes a lock that attaching a chain needs too. So the thread rests for longer than it works.
constexpr Nanos kRestOverWork = 3;
constexpr Nanos kLongestRest = 50 * kMillisecond;

constexpr Nanos kTryEvery = 30 * kSecond;

template <typename Value>
bool add_htb(const TapDevice& device, uint16_t type, uint32_t parent, uint32_t handle, uint16_t option,
             const Value& value) {
  const struct {
    rtattr header;
    Value value;
  } options{{RTA_LENGTH(sizeof value), option}, value};
  return device.set_queueing(type, parent, handle, "htb",
                             {reinterpret_cast<const uint8_t*>(&options), sizeof options});
}

Status add_queues(const TapDevice& device, uint32_t slot) {
  for (uint32_t weight = 0; weight < kBrakeWeights; ++weight) {
    tc_ratespec rate = kRate;
    rate.rate >>= weight;
    const tc_htb_opt queue{
        .rate = rate, .ceil = rate, .buffer = kBurst, .cbuffer = kBurst, .quantum = 1 << 16};
    if (!add_htb(device, RTM_NEWTCLASS, kBrakeQueues, brake_queue(slot, weight), TCA_HTB_PARMS, queue))
      return device.failed_to("add a queue to");
  }
  return {};
}

void warn_unless(const Status& status) {
  if (!status) spdlog::warn("{}; a surge from this host may lose packets", status.error().message);
}

}  // namespace

Brake::Brake(Program program) : program_(std::move(program)) {
  keep_device();
  thread_ = std::thread([this] { run(); });
}

Brake::~Brake() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  thread_.join();
}

void Brake::add_slot(uint32_t slot) {
  const std::lock_guard lock(mutex_);
  if (slot >= kBrakedSlots || slots_.size() == kMostSlots || std::ranges::count(slots_, slot) > 0) return;
  slots_.push_back(slot);
  wake_.notify_one();
}

void Brake::mend() {
  const std::lock_guard lock(mutex_);
  has_news_ = true;
  wake_.notify_one();
}

void Brake::run() {
  pthread_setname_np(pthread_self(), "cw-brake");
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    const uint32_t slot = served_ < slots_.size() ? slots_[served_] : kNoSlot;
    has_news_ = false;
    lock.unlock();
    const Nanos begin = io::monotonic_now();
    if (slot != kNoSlot && device_ && device_->is_up()) {
      warn_unless(add_queues(*device_, slot));
      ++served_;
    }
    keep_device();
    const Nanos end = io::monotonic_now();
    const Nanos rest = device_ ? std::min((end - begin) * kRestOverWork, kLongestRest) : next_try_ - end;
    lock.lock();
    wake_.wait_for(lock, std::chrono::nanoseconds(rest), [this] { return stopping_; });
    wake_.wait(lock, [this] { return stopping_ || has_news_ || !device_ || served_ < slots_.size(); });
  }
}

void Brake::keep_device() {
  if (device_ && !device_->is_up()) device_.reset();
  if (device_ || io::monotonic_now() < next_try_) return;
  served_ = 0;
  const Status made = make_device();
  warn_unless(made);
  next_try_ = io::monotonic_now() + (made ? kSecond : kTryEvery);
}

Status Brake::make_device() {
  Result<TapDevice> device =
      TapDevice::make("cwbrake", "the tagger's brake", kQueueLength, /*offloads=*/true);
  if (!device) return device.error();
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  if (ioctl(device->fd(), TUNATTACHFILTER, &filter) < 0) return device->failed_to("attach to");
  const tc_htb_glob root{.version = TC_HTB_PROTOVER, .rate2quantum = 1};
  if (!add_htb(*device, RTM_NEWQDISC, TC_H_ROOT, kBrakeQueues, TCA_HTB_INIT, root))
    return device->failed_to("add an HTB qdisc to");
  if (const Status up = device->bring_up(); !up) return up;
  if (!device->serve(program_, kBrakeDevice)) return device->failed_to("tell the kernel program of");
  device_ = std::move(*device);
  return {};
}

}  // namespace cw::kernel
