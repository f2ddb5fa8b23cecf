#include "os/host.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/address.hpp>
#include <fstream>
#include <sstream>

namespace cw::io {
namespace {

// Each with the line of the process's status that says how much of it is taken.
constexpr std::array<std::pair<std::string_view, std::string_view>, 2> kUlimits{
    {{"Max data size", "VmData:"}, {"Max address space", "VmSize:"}}};

size_t status_bytes(const std::filesystem::path& root, std::string_view name) {
  std::ifstream status(root / "proc/self/status");
  size_t kib = 0;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(name)) std::istringstream(line.substr(name.size())) >> kib;
  }
  return kib << 10;
}

}  // namespace

bool is_loopback(const std::string& host) {
  return is_ip_address(host) ? boost::asio::ip::make_address(host).is_loopback() : host == "localhost";
}

bool is_host(const std::string& host) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '.' || c == '_'; };
  return (!host.empty() && host.size() <= 253 && std::ranges::all_of(host, allowed)) || is_ip_address(host);
}

bool is_ip_address(const std::string& host) {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  return !error;
}

size_t usable_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

size_t usable_memory(const std::filesystem::path& root) {
  constexpr size_t kMappedForEachUsed = 2;  // A `ulimit` also counts what the allocator has emptied.
  auto bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::")) continue;
    std::filesystem::path group = root / "sys/fs/cgroup";
    for (const auto& part : "." / std::filesystem::path(line.substr(3)).relative_path()) {
      group /= part;
      if (size_t limit = 0; std::ifstream(group / "memory.max") >> limit) bytes = std::min(bytes, limit);
    }
  }
  std::ifstream limits(root / "proc/self/limits");
  for (std::string line; std::getline(limits, line);) {
    for (const auto& [name, mapped] : kUlimits) {
      size_t limit = 0;
      if (line.starts_with(name) && std::istringstream(line.substr(name.size())) >> limit)
        bytes =
            std::min(bytes, (limit - std::min(status_bytes(root, mapped), limit / 2)) / kMappedForEachUsed);
    }
  }
  return bytes;
}

}  // namespace cw::io
