#pragma once

#include <string>

namespace cw::io {

// Whether this is "localhost" or a loopback address.
bool is_loopback(const std::string& host);

// Whether this is an IP address or a well-formed host name.
bool is_host(const std::string& host);

bool is_ip_address(const std::string& host);

// Of this machine: the cores that the process may run on, and the bytes of memory.
size_t usable_cores();
size_t physical_memory();

}  // namespace cw::io
