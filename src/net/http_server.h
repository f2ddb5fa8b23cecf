#pragma once

#include <optional>

#include "base/result.h"
#include "net/credentials.h"
#include "net/event_loop.h"
#include "net/http.h"

namespace cw::http {

// An HTTP/1.1 server whose handlers run on the loop's thread.
class Server {
 public:
  struct Options {
    std::string listen;                  // "host:port", where port 0 picks a free one.
    std::optional<io::Credentials> tls;  // Clients show no certificate, so `authority` is unused.
    size_t max_header_bytes = 64 << 10;  // Also of trailers. Past it: 431. It cannot be more.
    size_t max_body_bytes = 16 << 20;    // Past it: 413.
    size_t max_held_bytes = 256 << 20;   // Of bodies being read. Past it, the account with the most: 503.
    size_t max_connections = 10'000;     // Past it an idle one is closed, or failing that: 503.
    size_t max_queued_bytes = 8 << 20;   // Of one streamed response.
    Nanos io_timeout = 30 * kSecond;     // To read a request, or for the socket to take one write.

    // For each account. Past either: 429.
    size_t max_account_requests = 6'000;  // Open at once, with streams.
    size_t max_account_bytes = 64 << 20;  // Of answers that wait to be read. Small ones are always sent.
  };

  // `router` must outlive the server.
  static Result<std::unique_ptr<Server>> open(io::EventLoop& loop, const Options& options,
                                              const Router& router);
  virtual ~Server() = default;

  virtual void stop_listening() = 0;

  virtual uint16_t port() const = 0;
  virtual size_t connections() const = 0;
};

}  // namespace cw::http
