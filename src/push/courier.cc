#include "push/courier.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "base/version.h"
#include "net/names.h"
#include "os/clock.h"
#include "os/host.h"

namespace cw::push {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr std::chrono::seconds kConnectLimit(3);  // For each address.
constexpr std::chrono::seconds kStepLimit(10);    // For a handshake, a request, or a batch of syslog.
constexpr size_t kMaxAnswerBytes = 256 << 10;
constexpr size_t kMaxAddresses = 4;

// Throws if the text is not PEM.
std::shared_ptr<asio::ssl::context> make_context(const std::string& authorities) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  context->set_verify_mode(asio::ssl::verify_peer);
  authorities.empty() ? context->set_default_verify_paths()
                      : context->add_certificate_authority(asio::buffer(authorities));
  return context;
}

// The system's authorities take long to read.
std::shared_ptr<asio::ssl::context> context_for(const std::string& authorities) {
  if (!authorities.empty()) return make_context(authorities);
  static const auto system = make_context({});
  return system;
}

// One batch on its way. Its steps throw on failure.
class Errand {
 public:
  Errand(asio::io_context& context, Batch batch)
      : batch_(std::move(batch)), tls_(context_for(batch_.authorities)), stream_(context, *tls_) {}

  const std::string& host() const { return batch_.receiver.address.host; }

  asio::awaitable<Receipt> run(io::Names::Addresses addresses) {
    if (!addresses) co_return Receipt{0, addresses.error().message};
    try {
      co_await connect(std::move(*addresses));
      co_await shake_hands();
      if (batch_.receiver.protocol == Receiver::Protocol::kWebhook) {
        co_await post_each();
      } else {
        co_await log_all();
      }
    } catch (const boost::system::system_error& error) {
      const long verdict = SSL_get_verify_result(stream_.native_handle());
      receipt_.error = verdict == X509_V_OK
                           ? error.code().message()
                           : fmt::format("its certificate: {}", X509_verify_cert_error_string(verdict));
    } catch (const std::exception& error) {
      receipt_.error = error.what();
    }
    co_return receipt_;
  }

 private:
  beast::tcp_stream& wire() { return stream_.next_layer(); }

  asio::awaitable<void> connect(std::vector<asio::ip::address> addresses) {
    std::erase_if(addresses, [&](const asio::ip::address& address) {
      const auto parsed = parse_ip(address.to_string());
      return !parsed || !batch_.allowance.admits(batch_.receiver.address, *parsed);
    });
    if (addresses.empty()) throw std::runtime_error("the operator allows none of its addresses");
    addresses.resize(std::min(addresses.size(), kMaxAddresses));
    boost::system::error_code error;
    for (const asio::ip::address& address : addresses) {
      const tcp::endpoint endpoint(address, batch_.receiver.address.port);
      wire().close();
      wire().expires_after(kConnectLimit);
      co_await wire().async_connect(endpoint, asio::redirect_error(use_awaitable, error));
      if (!error) break;
    }
    if (error) throw boost::system::system_error(error);
    wire().socket().set_option(tcp::no_delay(true));
  }

  asio::awaitable<void> shake_hands() {
    SSL_set1_host(stream_.native_handle(), host().c_str());
    if (!io::is_ip_address(host())) SSL_set_tlsext_host_name(stream_.native_handle(), host().c_str());
    wire().expires_after(kStepLimit);
    co_await stream_.async_handshake(asio::ssl::stream_base::client, use_awaitable);
  }

  beast::http::request<beast::http::string_body> request_for(const Json& incident) const {
    beast::http::request<beast::http::string_body> request(beast::http::verb::post, batch_.receiver.target,
                                                           11);
    request.body() = incident.dump(-1, ' ', false, Json::error_handler_t::replace);
    const std::string authority = format_host_port(batch_.receiver.address);
    request.set("host", authority.ends_with(":443") ? authority.substr(0, authority.rfind(':')) : authority);
    request.set("user-agent", fmt::format("chainwitness/{}", version()));
    request.set("content-type", "application/json");
    for (const auto& [name, value] : webhook_headers(batch_.secret, request.body(), io::wall_now()))
      request.set(name, value);
    request.prepare_payload();
    return request;
  }

  // It ends early, with no error, if the receiver takes one request a connection.
  asio::awaitable<void> post_each() {
    beast::flat_buffer buffer(kMaxAnswerBytes);
    for (const Json& incident : batch_.incidents) {
      const auto request = request_for(incident);
      beast::http::response_parser<beast::http::string_body> answer;
      answer.body_limit(kMaxAnswerBytes);
      wire().expires_after(kStepLimit);
      co_await beast::http::async_write(stream_, request, use_awaitable);
      co_await beast::http::async_read_header(stream_, buffer, answer, use_awaitable);
      if (answer.get().result_int() / 100 != 2)
        throw std::runtime_error(fmt::format("it answered with status {}", answer.get().result_int()));
      ++receipt_.delivered;
      if (!answer.keep_alive()) break;
      if (answer.is_done()) continue;
      // No chunked body has fewer bytes, and Beast 1.74 may assert if it is shown fewer.
      if (answer.chunked() && buffer.size() < 5)
        buffer.commit(co_await asio::async_read(stream_, buffer.prepare(5 - buffer.size()), use_awaitable));
      co_await beast::http::async_read(stream_, buffer, answer, use_awaitable);
    }
  }

  // Syslog has no answers. But a receiver that closes with bytes unread resets the connection, and one that
  // closed before they came has not acknowledged them. So an orderly close shows that it read them all.
  asio::awaitable<void> log_all() {
    std::string frames;
    for (const Json& incident : batch_.incidents) frames += syslog_frame(incident, io::wall_now());
    wire().expires_after(kStepLimit);
    co_await asio::async_write(stream_, asio::buffer(frames), use_awaitable);
    boost::system::error_code error;
    co_await stream_.async_shutdown(asio::redirect_error(use_awaitable, error));
    if (error == asio::ssl::error::stream_truncated) error = asio::error::eof;
    while (!error)
      co_await wire().async_read_some(asio::buffer(frames), asio::redirect_error(use_awaitable, error));
    if (error != asio::error::eof) throw boost::system::system_error(error);
    int unacknowledged = 0;
    if (ioctl(wire().socket().native_handle(), SIOCOUTQ, &unacknowledged) != 0 || unacknowledged > 0)
      throw std::runtime_error("it closed the connection early");
    receipt_.delivered = batch_.incidents.size();
  }

  const Batch batch_;
  const std::shared_ptr<asio::ssl::context> tls_;
  asio::ssl::stream<beast::tcp_stream> stream_;
  Receipt receipt_;
};

}  // namespace

Status check_authorities(const std::string& pem) {
  try {
    make_context(pem);
    return {};
  } catch (const boost::system::system_error&) {
    return fail(Code::kInvalid, "the certificate authority is not in PEM form");
  }
}

Courier::Courier(io::EventLoop& home) : home_(home), thread_([this] { loop_.run(); }) {}

Courier::~Courier() { loop_.stop(); }

void Courier::deliver(Batch batch, std::function<void(Receipt)> done) {
  loop_.post([this, batch = std::move(batch), done = std::move(done)]() mutable {
    const auto errand = std::make_shared<Errand>(loop_.context(), std::move(batch));
    const auto report = [this, errand, done = std::move(done)](const std::exception_ptr&, Receipt receipt) {
      home_.post([done, receipt = std::move(receipt)] { done(receipt); });
    };
    asio::use_service<io::Names>(loop_.context())
        .find(errand->host(), [this, errand, report](const io::Names::Addresses& addresses) {
          asio::co_spawn(loop_.context(), errand->run(addresses), report);
        });
  });
}

}  // namespace cw::push
