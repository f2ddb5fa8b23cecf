#pragma once

#include <optional>
#include <string_view>

#include "base/point.h"

namespace cw::kernel {

// What udev gives a virtual interface of this name that was made without an address, under its default
// MACAddressPolicy=persistent. `machine` is the text of /etc/machine-id. Without one, udev gives none.
std::optional<MacAddress> udev_address(std::string_view name, std::string_view machine);
std::optional<MacAddress> udev_address(std::string_view name);  // On this machine.

}  // namespace cw::kernel
