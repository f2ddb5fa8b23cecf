#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

// HTTP as handlers see it. There is no I/O here, so tests and the simulator can call a Router directly.
namespace cw::http {

using Fields = std::map<std::string, std::string, std::less<>>;

struct Request {
  std::string method;
  std::string target;  // As sent: "/v1/chains/web?last=5".
  Fields headers;      // Names are in lower case.
  std::string body;

  // Filled by the router, and percent-decoded.
  Fields params;  // From the pattern's {names}.
  Fields query;

  std::string origin;  // Filled by the server: the client's IPv4 address, or its IPv6 /64.

  // From "Authorization: Bearer ...". Empty if there is none.
  std::string_view bearer_token() const;
};

struct Response {
  int status = 200;
  std::string content_type = "application/json";
  std::string body;
  Fields headers;
};

// A response whose body is {"error": message}.
Response error_response(int status, std::string_view message);

// The way back to one request's client. Either respond(), or begin(), any number of write() and end().
// It may be kept and used later, on the server's thread. Letting it go ends the response. Once the
// client has gone every call does nothing, and pending callbacks are dropped.
class Responder {
 public:
  virtual ~Responder() = default;

  virtual void respond(Response response) = 0;

  // Starts a streamed response, whose first piece is `head.body`.
  virtual void begin(Response head) = 0;

  // `written`, which may be empty, runs later, once the socket has taken the piece. Wait for it before
  // making more: a client that lets too much pile up, or reads nothing for too long, is cut off.
  virtual void write(std::string piece, std::function<void()> written) = 0;
  virtual void end() = 0;

  virtual bool closed() const = 0;

  // Counts the connection and its unread answers against an account, such as a tenant, from now on. Fails
  // with kLimit if the account has too many requests open.
  virtual Status charge_to(const std::string& /*account*/) { return {}; }
};

using Handler = std::function<void(Request, std::shared_ptr<Responder>)>;

class Router {
 public:
  // In a pattern such as "/v1/chains/{chain}/flows", {chain} matches one segment. The first match wins.
  void add(std::string method, std::string_view pattern, Handler handler);

  // Tells whose account a bearer token is of, before the request's body has come. A stranger's is "".
  using AccountOf = std::function<std::string(std::string_view token)>;
  void name_accounts(AccountOf account_of) { account_of_ = std::move(account_of); }
  std::string account_of(const Request& request) const {
    return account_of_ ? account_of_(request.bearer_token()) : "";
  }

  // Answers 400 (bad escape or repeated parameter), 404 and 405 itself.
  void dispatch(Request request, std::shared_ptr<Responder> responder) const;

 private:
  struct Route {
    std::string method;
    std::vector<std::string> segments;
    Handler handler;
  };

  std::vector<Route> routes_;
  AccountOf account_of_;
};

// Percent-encodes a path segment or a query value.
std::string escape(std::string_view text);

}  // namespace cw::http
