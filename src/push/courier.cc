#include "push/courier.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <set>

#include "base/version.h"
#include "net/names.h"
#include "os/archive.h"
#include "os/clock.h"
#include "os/host.h"

namespace cw::push {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::use_awaitable;
using asio::ip::tcp;
using Answer = beast::http::response_parser<beast::http::string_body>;

constexpr std::chrono::seconds kConnectLimit(3);  // For each address.
constexpr std::chrono::seconds kStepLimit(10);    // For a handshake, a request, or a batch of syslog.
constexpr Nanos kLongestBatch = kSecond;  // No request begins later, so that the progress can be saved.
constexpr std::chrono::milliseconds kTimeToRefuse(100);
constexpr Nanos kOldestAddress = 10 * kSecond;
constexpr size_t kMaxAnswerBytes = 256 << 10;
constexpr size_t kMaxAddresses = 4;

// Throws if the text is not PEM.
std::shared_ptr<asio::ssl::context> make_context(const std::string& authorities) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  context->set_verify_mode(asio::ssl::verify_peer);
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context->native_handle()), X509_V_FLAG_PARTIAL_CHAIN);
  if (authorities.empty()) {
    boost::system::error_code unreadable;  // The receiver's certificate is then refused, with that cause.
    context->set_default_verify_paths();
    std::ignore = context->load_verify_file(io::system_authorities(), unreadable);
  } else {
    context->add_certificate_authority(asio::buffer(authorities));
  }
  return context;
}

// The system's authorities take long to read.
std::shared_ptr<asio::ssl::context> context_for(const std::string& authorities) {
  if (!authorities.empty()) return make_context(authorities);
  static const auto system = make_context({});
  return system;
}

// One batch on its way. Its steps throw on failure.
class Errand : public std::enable_shared_from_this<Errand> {
 public:
  Errand(asio::io_context& context, Batch batch)
      : batch_(std::move(batch)), tls_(context_for(batch_.authorities)), stream_(context, *tls_) {}

  const std::string& host() const { return batch_.receiver.address.host; }

  asio::awaitable<Receipt> run(io::Names::Addresses addresses) {
    if (!addresses) co_return Receipt{0, addresses.error().message};
    const std::stop_callback on_stop(batch_.stop, [weak = weak_from_this(), loop = wire().get_executor()] {
      asio::post(loop, [weak] {
        if (const auto errand = weak.lock()) errand->wire().close();
      });
    });
    try {
      co_await connect(std::move(*addresses));
      co_await shake_hands();
      const bool is_webhook = batch_.receiver.protocol == Receiver::Protocol::kWebhook;
      if (!is_webhook) co_await await_refusal();
      receipt_.connecting = io::monotonic_now() - began_;
      if (is_webhook) {
        co_await post_each();
      } else {
        co_await log_all();
      }
    } catch (const boost::system::system_error& error) {
      const long verdict = SSL_get_verify_result(stream_.native_handle());
      receipt_.error = verdict == X509_V_OK
                           ? error.code().message()
                           : fmt::format("its certificate: {}", X509_verify_cert_error_string(verdict));
      // HTTP lets a receiver close its connection after any answer.
      if (receipt_.delivered > 0 && !timed_out_) receipt_.error.clear();
    } catch (const std::exception& error) {
      receipt_.error = error.what();
    }
    if (timed_out_ && !receipt_.error.empty()) receipt_.error = "it did not answer in time";
    if (batch_.stop.stop_requested()) receipt_.error.clear();
    if (receipt_.delivered == 0 && !receipt_.error.empty() && !ring_.empty()) {
      const auto next = ring_.upper_bound(receipt_.next_address);
      receipt_.next_address = next == ring_.end() ? *ring_.begin() : *next;
    }
    co_return receipt_;
  }

 private:
  tcp::socket& wire() { return stream_.next_layer(); }

  // Closing the socket ends the step even if the receiver keeps sending.
  void limit_step(std::chrono::seconds limit) {
    timed_out_ = false;
    deadline_.expires_after(limit);
    deadline_.async_wait([weak = weak_from_this()](boost::system::error_code) {
      const auto errand = weak.lock();
      if (!errand || errand->deadline_.expiry() > std::chrono::steady_clock::now()) return;
      errand->timed_out_ = true;
      errand->wire().close();
    });
  }

  asio::awaitable<void> connect(std::vector<asio::ip::address> addresses) {
    std::erase_if(addresses, [&](const asio::ip::address& address) {
      const auto parsed = parse_ip(address.to_string());
      return !parsed || !batch_.allowance.admits(batch_.receiver.address, *parsed);
    });
    if (addresses.empty()) throw std::runtime_error("the operator allows none of its addresses");
    // A name server may give them in any order.
    for (const asio::ip::address& address : addresses) ring_.insert(address.to_string());
    if (!batch_.first_address.empty()) {
      std::ranges::sort(addresses, {}, [&](const asio::ip::address& address) {
        return std::pair(address.to_string() < batch_.first_address, address.to_string());
      });
    }
    addresses.resize(std::min(addresses.size(), kMaxAddresses));
    boost::system::error_code error;
    for (const asio::ip::address& address : addresses) {
      if (batch_.stop.stop_requested()) throw std::runtime_error("it was called off");
      const tcp::endpoint endpoint(address, batch_.receiver.address.port);
      receipt_.next_address = address.to_string();
      wire().close();
      limit_step(kConnectLimit);
      co_await wire().async_connect(endpoint, asio::redirect_error(use_awaitable, error));
      if (!error) break;
    }
    if (error) throw boost::system::system_error(error);
    wire().set_option(tcp::no_delay(true));
  }

  static void note_message(int is_sent, int /*version*/, int type, const void* message, size_t size,
                           SSL* /*tls*/, void* self) {
    if (is_sent != 0 || size < 2) return;
    auto& errand = *static_cast<Errand*>(self);
    const auto* bytes = static_cast<const uint8_t*>(message);
    errand.asked_for_certificate_ |= type == SSL3_RT_HANDSHAKE && bytes[0] == SSL3_MT_CERTIFICATE_REQUEST;
    if (type == SSL3_RT_ALERT) errand.alert_ = bytes[1];
  }

  asio::awaitable<void> shake_hands() {
    SSL_set1_host(stream_.native_handle(), host().c_str());
    if (!io::is_ip_address(host())) SSL_set_tlsext_host_name(stream_.native_handle(), host().c_str());
    SSL_set_msg_callback(stream_.native_handle(), note_message);
    SSL_set_msg_callback_arg(stream_.native_handle(), this);
    limit_step(kStepLimit);
    const auto began = std::chrono::steady_clock::now();
    co_await stream_.async_handshake(asio::ssl::stream_base::client, use_awaitable);
    round_trip_ = std::chrono::steady_clock::now() - began;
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

  // It ends early, with no error, if the receiver is slow or takes one request a connection.
  asio::awaitable<void> post_each() {
    const Nanos until = io::monotonic_now() + kLongestBatch;
    beast::flat_buffer buffer(kMaxAnswerBytes);
    for (const Json& incident : batch_.incidents) {
      const auto request = request_for(incident);
      limit_step(kStepLimit);
      co_await beast::http::async_write(stream_, request, use_awaitable);
      std::optional<Answer> answer;
      while (!answer || answer->get().result_int() / 100 == 1) {
        answer.emplace().body_limit(UINT64_MAX);
        answer->header_limit(kMaxAnswerBytes);
        co_await beast::http::async_read_header(stream_, buffer, *answer, use_awaitable);
      }
      if (answer->get().result_int() / 100 != 2)
        throw std::runtime_error(fmt::format("it answered with status {}", answer->get().result_int()));
      ++receipt_.delivered;
      if (io::monotonic_now() > until) break;
      const bool goes_on = co_await skip_body(buffer, *answer);
      if (!goes_on) break;
    }
  }

  // Returns whether the connection can take another request.
  asio::awaitable<bool> skip_body(beast::flat_buffer& buffer, Answer& answer) {
    if (!answer.keep_alive() || answer.content_length().value_or(0) > kMaxAnswerBytes) co_return false;
    if (answer.is_done()) co_return true;
    answer.body_limit(kMaxAnswerBytes);
    boost::system::error_code error;
    auto quietly = asio::redirect_error(use_awaitable, error);
    // No chunked body has fewer bytes, and Beast 1.74 may assert if it is shown fewer.
    if (answer.chunked() && buffer.size() < 5)
      buffer.commit(co_await asio::async_read(stream_, buffer.prepare(5 - buffer.size()), quietly));
    if (!error) co_await beast::http::async_read(stream_, buffer, answer, quietly);
    co_return !error;
  }

  // In TLS 1.3 a receiver's refusal comes after the handshake has ended here.
  asio::awaitable<void> await_refusal() {
    limit_step(kStepLimit);
    asio::steady_timer pause(wire().get_executor(), round_trip_ + kTimeToRefuse);
    using asio::experimental::awaitable_operators::operator||;
    boost::system::error_code error;
    std::array<char, 1> unasked{};
    co_await (stream_.async_read_some(asio::buffer(unasked), asio::redirect_error(use_awaitable, error)) ||
              pause.async_wait(use_awaitable));
    if (error && error != asio::error::operation_aborted) throw std::runtime_error(refusal());
  }

  const char* refusal() const {
    return asked_for_certificate_ ? "it asks for a client certificate" : "it closed the connection early";
  }

  // Syslog has no answers. But a receiver that closes with bytes unread resets the connection, and one that
  // closed before they came has not acknowledged them. So an orderly close shows that it read them all,
  // unless it asked for a certificate and has sent nothing to show that it went on without one.
  asio::awaitable<void> log_all() {
    std::string frames;
    for (const Json& incident : batch_.incidents) frames += syslog_frame(incident, io::wall_now());
    limit_step(kStepLimit);
    co_await asio::async_write(stream_, asio::buffer(frames), use_awaitable);
    boost::system::error_code error;
    auto quietly = asio::redirect_error(use_awaitable, error);
    co_await stream_.async_shutdown(quietly);
    const bool has_answered = !error && alert_ == SSL_AD_CLOSE_NOTIFY;
    const bool went_on = has_answered ||
                         SSL_SESSION_has_ticket(SSL_get_session(stream_.native_handle())) != 0 ||
                         SSL_version(stream_.native_handle()) < TLS1_3_VERSION;
    if (alert_ > SSL_AD_CLOSE_NOTIFY || (asked_for_certificate_ && !went_on))
      throw std::runtime_error(refusal());
    if (error == asio::ssl::error::stream_truncated) error = asio::error::eof;
    if (!error) shutdown(wire().native_handle(), SHUT_WR);
    while (!error) co_await wire().async_read_some(asio::buffer(frames), quietly);
    if (error != asio::error::eof) throw boost::system::system_error(error);
    int unacknowledged = 0;  // Our FIN counts as one.
    if (ioctl(wire().native_handle(), SIOCOUTQ, &unacknowledged) != 0 || unacknowledged > 1)
      throw std::runtime_error("it closed the connection early");
    receipt_.delivered = batch_.incidents.size();
  }

  const Batch batch_;
  const Nanos began_ = io::monotonic_now();
  const std::shared_ptr<asio::ssl::context> tls_;
  asio::ssl::stream<tcp::socket> stream_;
  asio::steady_timer deadline_{stream_.get_executor()};
  std::set<std::string> ring_;  // The receiver's addresses.
  bool timed_out_ = false;
  bool asked_for_certificate_ = false;
  std::optional<int> alert_;               // The last that the receiver sent.
  std::chrono::nanoseconds round_trip_{};  // No less than one.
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
        .find(errand->host(), kOldestAddress, [this, errand, report](const io::Names::Addresses& addresses) {
          asio::co_spawn(loop_.context(), errand->run(addresses), report);
        });
  });
}

}  // namespace cw::push
