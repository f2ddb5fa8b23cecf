#include "io/http_client.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>

#include "io/channel.h"
#include "io/clock.h"

namespace cw::http {
namespace {

namespace beast = boost::beast::http;
using Parser = beast::response_parser<beast::string_body>;

constexpr size_t kMaxBodyBytes = 1 << 30;  // Or of one streamed line.
constexpr Nanos kConnectLimit = 2 * kSecond;
constexpr Nanos kReuseLimit = 10 * kSecond;  // Well before a server closes an idle connection.

struct Origin {
  std::string url;
  HostPort address;
  bool secure = false;
};

Result<Origin> parse_origin(const std::string& url) {
  const bool secure = url.starts_with("https://");
  std::string rest = secure ? url.substr(8) : url.starts_with("http://") ? url.substr(7) : "";
  if (rest.ends_with('/')) rest.pop_back();
  if (rest.ends_with(']') || rest.find(':') == std::string::npos) rest += secure ? ":443" : ":80";
  const auto address = parse_host_port(rest);
  if (!address) return fail(Code::kInvalid, "\"{}\" is not of the form https://host:port", url);
  return Origin{url, *address, secure};
}

class Connection final : public io::Channel {
 public:
  using Channel::Channel;

  std::string received;
  std::string why_lost;
  Nanos last_progress = io::monotonic_now();

 private:
  void on_bytes(std::string_view bytes) override {
    received.append(bytes);
    last_progress = io::monotonic_now();
  }
  void on_written(size_t, bool) override { last_progress = io::monotonic_now(); }
  void on_lost(const std::string& why) override { why_lost = why; }
};

Response to_response(Parser& parser) {
  auto& message = parser.get();
  Response response{static_cast<int>(message.result_int()), std::string(message[beast::field::content_type]),
                    std::move(message.body())};
  for (const auto& field : message) {
    response.headers.emplace(boost::algorithm::to_lower_copy(std::string(field.name_string())),
                             field.value());
  }
  return response;
}

// Hands over the whole lines in `text`, and leaves the rest. Returns whether to go on.
bool take_lines(std::string& text, const Client::LineHandler& on_line) {
  size_t begin = 0;
  bool go_on = true;
  for (size_t end = 0; go_on && (end = text.find('\n', begin)) != std::string::npos; begin = end + 1) {
    go_on = on_line(std::string_view(text).substr(begin, end - begin));
  }
  text.erase(0, begin);
  return go_on;
}

class BlockingClient final : public Client {
 public:
  BlockingClient(Options options, std::vector<Origin> origins, std::optional<io::TlsContext> tls)
      : options_(std::move(options)), origins_(std::move(origins)), tls_(std::move(tls)) {}

  Result<Response> request(std::string_view method, std::string_view target, std::string body) override {
    return exchange(method, target, body, options_.timeout, {});
  }

  Result<Response> stream(std::string_view target, Nanos silence, const LineHandler& on_line,
                          std::string body) override {
    return exchange(body.empty() ? "GET" : "POST", target, body, silence, on_line);
  }

 private:
  Result<Response> exchange(std::string_view method, std::string_view target, std::string_view body,
                            Nanos silence, const LineHandler& on_line) {
    if (Status connected = connect(std::min(silence, kConnectLimit)); !connected) return connected.error();
    const Origin& origin = origins_[current_];
    std::string head = fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\nContent-Length: {}\r\n", method, target,
                                   format_host_port(origin.address), body.size());
    if (!body.empty()) head += "Content-Type: application/json\r\n";
    if (!options_.token.empty()) head += fmt::format("Authorization: Bearer {}\r\n", options_.token);
    connection_->send(head + "\r\n");
    connection_->send(body);
    connection_->last_progress = io::monotonic_now();
    auto response = receive(silence, on_line);
    if (!response || response->status == 503) move_on();
    if (!response) return fail(Code::kUnavailable, "{}: {}", origin.url, response.error().message);
    return response;
  }

  Status connect(Nanos limit) {
    context_.restart();
    context_.poll();  // Notices a connection that the server has closed.
    if (connection_ && connection_->open() &&
        io::monotonic_now() - connection_->last_progress < kReuseLimit) {
      return {};
    }
    std::vector<std::string> causes;
    for (; causes.size() < origins_.size(); move_on()) {
      const Origin& origin = origins_[current_];
      if (connection_) connection_->close();
      connection_ = std::make_shared<Connection>(
          context_, origin.secure ? tls_->connect(origin.address.host) : nullptr);
      connection_->connect(origin.address);
      Status waited;
      while (waited && !connection_->open()) waited = wait(limit);
      if (waited) return {};
      causes.push_back(fmt::format("{}: {}", origin.url, waited.error().message));
    }
    return fail(Code::kUnavailable, "cannot reach {}", fmt::join(causes, "; nor "));
  }

  void move_on() {
    connection_->close();
    current_ = (current_ + 1) % origins_.size();
  }

  // Waits until something has happened on the connection.
  Status wait(Nanos silence) {
    if (connection_->closed()) return fail(Code::kUnavailable, "{}", connection_->why_lost);
    context_.restart();
    const Nanos left = connection_->last_progress + silence - io::monotonic_now();
    // Bytes may have come while the caller was busy, so look before giving up.
    const size_t events = left > 0 ? context_.run_one_for(std::chrono::nanoseconds(left)) : context_.poll();
    if (left <= 0 && events == 0) {
      return fail(Code::kUnavailable, "nothing came for {} ms", silence / kMillisecond);
    }
    return {};
  }

  Result<Response> receive(Nanos silence, const LineHandler& on_line) {
    Parser parser;
    parser.body_limit(boost::none);
    std::string& received = connection_->received;
    while (!parser.is_done()) {
      boost::system::error_code error = beast::error::need_more;
      if (!received.empty()) received.erase(0, parser.put(boost::asio::buffer(received), error));
      if (error == beast::error::need_more) {
        if (Status waited = wait(silence); !waited) return waited.error();
        continue;
      }
      if (error) return fail(Code::kInvalid, "malformed response: {}", error.message());
      std::string& body = parser.get().body();
      if (body.size() > kMaxBodyBytes) return fail(Code::kLimit, "the response is too large");
      if (on_line && parser.get().result_int() == 200 && !take_lines(body, on_line)) break;
    }
    if (!parser.is_done() || !parser.keep_alive()) connection_->close();
    return to_response(parser);
  }

  const Options options_;
  const std::vector<Origin> origins_;
  const std::optional<io::TlsContext> tls_;
  boost::asio::io_context context_{1};
  std::shared_ptr<Connection> connection_;
  size_t current_ = 0;
};

}  // namespace

Result<std::unique_ptr<Client>> Client::open(Options options) {
  if (options.urls.empty()) return fail(Code::kInvalid, "no server was given");
  if (!std::ranges::all_of(options.token, [](unsigned char c) { return std::isgraph(c); })) {
    return fail(Code::kInvalid, "the token has a space or another character that no token has");
  }
  std::vector<Origin> origins;
  for (const std::string& url : options.urls) {
    auto origin = parse_origin(url);
    if (!origin) return origin.error();
    if (!origin->secure && !options.token.empty() && !io::is_loopback(origin->address.host)) {
      return fail(Code::kInvalid, "{} would get the token in the clear; use https://", url);
    }
    origins.push_back(std::move(*origin));
  }
  std::optional<io::TlsContext> tls;
  if (std::ranges::any_of(origins, &Origin::secure)) {
    auto made = io::TlsContext::for_web_client(options.authority);
    if (!made) return made.error();
    tls.emplace(std::move(*made));
  }
  return {std::make_unique<BlockingClient>(std::move(options), std::move(origins), std::move(tls))};
}

}  // namespace cw::http
