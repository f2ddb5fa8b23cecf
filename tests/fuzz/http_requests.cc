#include "tests/fuzz/http_requests.h"

#include "net/request_reader.h"
#include "tests/fuzz/targets.h"

namespace cw::test {
namespace {

constexpr size_t kHeaderBytes = 200;
constexpr size_t kBodyBytes = 100;

struct StatusTaker final : http::Responder {
  void respond(http::Response response) override { status = response.status; }
  void begin(http::Response) override {}
  void write(std::string, std::function<void()>) override {}
  void end() override {}
  bool closed() const override { return false; }

  int status = 0;
};

int route(http::Request request) {
  http::Router router;
  router.add("POST", "/chains/{chain}", [](const http::Request&, const auto& out) { out->respond({}); });
  const auto taker = std::make_shared<StatusTaker>();
  router.account_of(request);
  router.dispatch(std::move(request), taker);
  return taker->status;
}

}  // namespace

std::vector<std::string> http_request_seeds() {
  return {
      "\x07POST /chains/w%20b?a=1&b=%c3%a9 HTTP/1.1\r\nAuthorization: Bearer t\r\nContent-Length: "
      "2\r\n\r\n{}",
      "\xffPOST /chains/web HTTP/1.1\r\nA: folded\r\n line\r\nTransfer-Encoding: chunked\r\n\r\n"
      "2;x=y\r\n{}\r\n0\r\nTrailer: z\r\n\r\n"};
}

bool run_http_request(std::string_view input) {
  if (input.empty()) return false;
  const size_t piece = 1 + static_cast<uint8_t>(input[0]);
  http::RequestReader reader(kHeaderBytes, kBodyBytes);
  std::string unread;
  for (size_t at = 1; at < input.size() && !reader.done(); at += piece) {
    unread += input.substr(at, piece);
    if (const auto refusal = reader.read(unread)) {
      require(!http::error_response(refusal->status, refusal->why).body.empty(), "a refusal can be sent");
      return false;
    }
    require(reader.done() || unread.size() < kHeaderBytes, "what waits to be parsed is bounded");
    require(reader.body_bytes() <= kBodyBytes, "the body is bounded");
  }
  if (!reader.done()) return false;
  const int status = route(reader.take());
  require(status != 0, "a whole request is answered");
  return status == 200;
}

}  // namespace cw::test
