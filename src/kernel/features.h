#pragma once

#include <string>
#include <vector>

#include "os/udp.h"

namespace cw::kernel {

// An interface's offloads, by the names that Linux gives them. One that it lacks is in neither list.
struct Features {
  std::vector<std::string> on;
  std::vector<std::string> off;
};

// Asks about many interfaces of the namespace in which it was made, with one system call for each.
class FeatureReader {
 public:
  FeatureReader();

  Features of(const std::string& interface);  // None if the kernel does not say.

 private:
  bool ask(const std::string& interface, void* question) const;
  bool learn_names(const std::string& interface);

  io::Descriptor control_;
  std::vector<std::string> names_;  // By bit. They are the same for every interface.
};

inline Features features_of(const std::string& interface) { return FeatureReader().of(interface); }

}  // namespace cw::kernel
