#pragma once

#include <string>

namespace cw::io {

// Whether this is "localhost" or a loopback address.
bool is_loopback(const std::string& host);

// Whether this is an IP address or a well-formed host name.
bool is_host(const std::string& host);

bool is_ip_address(const std::string& host);

}  // namespace cw::io
