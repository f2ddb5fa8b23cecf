#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/time.h"
#include "net/http.h"

namespace cw::http {

// A blocking client of one service that may have several addresses. It keeps its connection open between
// requests. One thread at a time.
//
// A server that cannot be reached is skipped for the next. After any other failure (kUnavailable) or a 503
// the request is not repeated, but the next one goes to the next server.
class Client {
 public:
  struct Options {
    std::vector<std::string> urls;    // "https://host:port"; "http://host:port" too.
    std::string token;                // Sent as a bearer token, and so never over plain HTTP off loopback.
    std::filesystem::path authority;  // Empty: the system's certificate authorities.
    Nanos timeout = 10 * kSecond;     // The longest wait for the next bytes.

    // If set, and there are several servers, one that is silent is asked for this on another connection.
    // Unless it answers within 3 s, with any status, the request fails however long it might have waited.
    std::string probe;

    // If set, a server is sent nothing until this has once succeeded for its URL. Its error names the server.
    std::function<Status(const std::string& url)> approve;

    // For requests that hold no secret, and answers that prove themselves. No certificate is then checked,
    // and there may be no token.
    bool believes_nobody = false;
  };

  // Gets each line without its newline. Returns whether to go on.
  using LineHandler = std::function<bool(std::string_view line)>;

  // Gives a target just before each server is tried.
  using MakeTarget = std::function<std::string()>;

  // Checks the options. Connects at the first request.
  static Result<std::unique_ptr<Client>> open(Options options);
  virtual ~Client() = default;

  virtual size_t servers() const = 0;

  // When the latest request had its connection and began to leave, on the monotonic clock.
  virtual Nanos sent_at() const = 0;

  // Makes the next request go to the next server.
  virtual void move_on() = 0;

  // Any status is a value. A body is sent as JSON.
  virtual Result<Response> request(std::string_view method, std::string_view target,
                                   std::string body = {}) = 0;

  // GETs `target`, or POSTs a body to it, and hands over the lines of a 200 response as they come, until it
  // ends or `on_line` says stop. Any other status is returned with its body. Fails if nothing at all arrives
  // for `silence`. With no `on_line` it returns the whole body.
  virtual Result<Response> stream(std::string_view target, Nanos silence, const LineHandler& on_line,
                                  std::string body = {}) = 0;

  // The same GET, for a target that grows stale while servers that cannot be reached are skipped.
  virtual Result<Response> stream_afresh(const MakeTarget& target, Nanos silence,
                                         const LineHandler& on_line) = 0;
};

}  // namespace cw::http
