#include "kernel/sampler.h"

#include <linux/if_tun.h>
#include <sys/ioctl.h>

namespace cw::kernel {

Result<TapDevice> open_sampler(const Program& program) {
  Result<TapDevice> device = TapDevice::make("cwcut", "the tap's cutting device", /*queue_length=*/1);
  if (!device) return device;
  const int filter = program.function("on_piece");
  if (ioctl(device->fd(), TUNSETFILTEREBPF, &filter) < 0) return device->failed_to("attach to");
  if (const Status up = device->bring_up(); !up) return up.error();
  return device;
}

}  // namespace cw::kernel
