#include "kernel/features.h"

#include <linux/ethtool.h>
#include <linux/netlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <array>

#include "kernel/keeper.h"
#include "os/udp.h"

namespace cw::kernel {

namespace {

constexpr uint32_t kFeatureBlocks = 4;

}  // namespace

FeatureReader::FeatureReader() : control_(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE)) {}

bool FeatureReader::ask(const std::string& interface, void* question) const {
  ifreq request{};
  interface.copy(request.ifr_name, sizeof request.ifr_name - 1);
  request.ifr_data = static_cast<char*>(question);
  const RtnlWait wait;
  return ioctl(control_.get(), SIOCETHTOOL, &request) == 0;
}

// The kernel's own structures end in arrays of no length.
bool FeatureReader::learn_names(const std::string& interface) {
  struct {
    uint32_t command = ETHTOOL_GSTRINGS, set = ETH_SS_FEATURES, count = 0;
    std::array<std::array<char, ETH_GSTRING_LEN>, size_t{32} * kFeatureBlocks> names{};
  } strings;
  if (!ask(interface, &strings)) return false;
  for (uint32_t bit = 0; bit < strings.count; ++bit) names_.emplace_back(strings.names.at(bit).data());
  return true;
}

Features FeatureReader::of(const std::string& interface) {
  struct {
    uint32_t command = ETHTOOL_GFEATURES, count = kFeatureBlocks;
    std::array<ethtool_get_features_block, kFeatureBlocks> blocks{};
  } features;
  Features found;
  if (!ask(interface, &features) || features.count > kFeatureBlocks) return found;
  if (names_.empty() && !learn_names(interface)) return found;
  for (size_t bit = 0; bit < names_.size(); ++bit) {
    const ethtool_get_features_block& block = features.blocks.at(bit / 32);
    const uint32_t mask = 1U << bit % 32;
    if (((block.available | block.active) & mask) != 0)
      ((block.active & mask) != 0 ? found.on : found.off).push_back(names_[bit]);
  }
  return found;
}

}  // namespace cw::kernel
