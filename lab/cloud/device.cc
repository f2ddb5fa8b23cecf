#include "lab/cloud/device.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <net/if.h>
#include <sys/ioctl.h>

// It must follow <net/if.h>.
#include <linux/if_tun.h>

#include "lab/live/namespace.h"

namespace cw::cloud {

std::string mac_text(const Mac& mac) { return fmt::format("{:02x}", fmt::join(mac, ":")); }

Result<Device> Device::make(const std::string& name, Mac guest) {
  io::Descriptor file(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  if (ioctl(file.get(), TUNSETIFF, &request) != 0)
    return fail(Code::kIo, "cannot make the tap device {}: {}", name, std::generic_category().message(errno));
  guest[0] = 0xfe;
  const Status up =
      lab::run_batch("ip", fmt::format("link set dev {} address {} up\n", name, mac_text(guest)));
  if (!up) return up.error();
  return Device{std::move(file), static_cast<int>(if_nametoindex(name.c_str()))};
}

}  // namespace cw::cloud
