#include "lab/live/veths.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <thread>

namespace cw::lab {
namespace {

bool all_devices_run() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return false;
  bool running = true;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next)
    running &= (each->ifa_flags & IFF_RUNNING) != 0;
  freeifaddrs(first);
  return running;
}

// The kernel notices a carrier in its own time, and drops what is sent before.
Status wait_for_carriers(const Namespace& side) {
  constexpr Nanos kLimit = 60 * kSecond;
  const Namespace::Visit visit(side);
  for (const Nanos deadline = io::monotonic_now() + kLimit; !all_devices_run();) {
    if (io::monotonic_now() > deadline) return fail(Code::kIo, "the lab's devices did not come up");
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return {};
}

Status run_ip(const Namespace& side, const std::string& commands) {
  const Namespace::Visit visit(side);
  return run_batch("ip", commands);
}

}  // namespace

Result<Veths> Veths::lay(std::span<const Veth> veths) {
  Result<Namespace> near = Namespace::make();
  Result<Namespace> far = near ? Namespace::make() : near.error();
  if (!far) return far.error();
  std::string near_commands;
  std::string far_commands;
  for (const auto& [device, near_address, far_address] : veths) {
    constexpr const char* kRaise = "address add {1}/31 dev {0}\nlink set {0} arp off up\n";
    const std::string end = fmt::format("name {} address {} mtu {}", device, kVethMac, kVethMtu);
    near_commands += fmt::format("link add {0} type veth peer {0} netns {1}\n", end, far->path());
    near_commands += fmt::format(kRaise, device, near_address);
    far_commands += fmt::format(kRaise, device, far_address);
  }
  Status done = run_ip(*near, near_commands);
  if (done) done = run_ip(*far, far_commands);
  if (done) done = wait_for_carriers(*near);
  if (done) done = wait_for_carriers(*far);
  if (!done) return done.error();
  return Veths{std::move(*near), std::move(*far)};
}

}  // namespace cw::lab
