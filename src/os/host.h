#pragma once

#include <filesystem>
#include <string>

namespace cw::io {

// Whether this is "localhost" or a loopback address.
bool is_loopback(const std::string& host);

// Whether this is an IP address or a well-formed host name.
bool is_host(const std::string& host);

bool is_ip_address(const std::string& host);

// The cores that the process may run on.
size_t usable_cores();

// The machine's bytes of memory, or the lowest limit on the process: a `memory.max` of its control group or
// one above it, or a `ulimit` on its data or address space.
size_t usable_memory(const std::filesystem::path& root = "/");

}  // namespace cw::io
