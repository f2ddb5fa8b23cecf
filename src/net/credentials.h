#pragma once

#include <filesystem>

namespace cw::io {

// The PEM files by which a node proves that it belongs to the cluster, and checks that others do.
struct Credentials {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

}  // namespace cw::io
