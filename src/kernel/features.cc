#include "kernel/features.h"

#include <linux/ethtool.h>
#include <linux/netlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <array>

#include "os/udp.h"

namespace cw::kernel {

Features features_of(const std::string& interface) {
  constexpr uint32_t kBlocks = 4;
  const io::Descriptor control(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  const auto ask = [&](void* question) {
    ifreq request{};
    interface.copy(request.ifr_name, sizeof request.ifr_name - 1);
    request.ifr_data = static_cast<char*>(question);
    return ioctl(control.get(), SIOCETHTOOL, &request) == 0;
  };
  // The kernel's own structures end in arrays of no length.
  struct {
    uint32_t command = ETHTOOL_GSTRINGS, set = ETH_SS_FEATURES, count = 0;
    std::array<std::array<char, ETH_GSTRING_LEN>, size_t{32} * kBlocks> names{};
  } strings;
  struct {
    uint32_t command = ETHTOOL_GFEATURES, count = kBlocks;
    std::array<ethtool_get_features_block, kBlocks> blocks{};
  } features;
  Features found;
  if (!ask(&features) || features.count > kBlocks || !ask(&strings)) return found;
  for (uint32_t bit = 0; bit < strings.count; ++bit) {
    const ethtool_get_features_block& block = features.blocks.at(bit / 32);
    const uint32_t mask = 1U << bit % 32;
    if (((block.available | block.active) & mask) != 0)
      ((block.active & mask) != 0 ? found.on : found.off).emplace_back(strings.names.at(bit).data());
  }
  return found;
}

}  // namespace cw::kernel
