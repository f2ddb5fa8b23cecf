#pragma once

#include <string>
#include <vector>

namespace cw::kernel {

// An interface's offloads, by the names that Linux gives them. One that it lacks is in neither list.
struct Features {
  std::vector<std::string> on;
  std::vector<std::string> off;
};

Features features_of(const std::string& interface);  // None if the kernel does not say.

}  // namespace cw::kernel
