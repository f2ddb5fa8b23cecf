#pragma once

#include "base/text.h"

namespace cw::push {

// What a destination's URL says: "https://host[:port]/path" or "syslog+tls://host[:port]".
struct Receiver {
  enum class Protocol : uint8_t { kWebhook, kSyslog };

  Protocol protocol = Protocol::kWebhook;
  HostPort address;    // A name is in lower case.
  std::string target;  // A webhook's path and query, escaped.

  static Result<Receiver> parse(std::string_view url);
};

}  // namespace cw::push
