#include "kernel/brake.h"

#include <linux/filter.h>
#include <linux/if_tun.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include "io/clock.h"
#include "kernel/pace.h"
#include "kernel/programs/gate_layout.h"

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

// Linux walks all of a qdisc's classes to add one. These slots' take a few seconds in all.
constexpr size_t kMostSlots = 512;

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

void Brake::add_slot(uint32_t slot) {
  if (slot >= kBrakedSlots || slots_.size() == kMostSlots) return;
  if (slots_.insert(slot).second && device_) warn_unless(add_queues(*device_, slot));
}

void Brake::mend(bool interfaces_changed) {
  if (device_ && interfaces_changed && !device_->is_up()) device_.reset();
  if (device_ || io::monotonic_now() < next_try_) return;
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
  for (const uint32_t slot : slots_) {
    if (const Status added = add_queues(*device, slot); !added) return added;
  }
  if (const Status up = device->bring_up(); !up) return up;
  if (!device->serve(program_, kBrakeDevice)) return device->failed_to("tell the kernel program of");
  device_ = std::move(*device);
  return {};
}

}  // namespace cw::kernel
