#include "net/channel.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>

#include "net/names.h"
#include "net/thread_pool.h"

namespace cw::io {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kRecordBytes = 16 << 10;
constexpr int kReadsPerTurn = 64;  // Then other connections get their turn.
constexpr const char* kPeerClosed = "the other end closed the connection";

// Where OpenSSL writes: the end of a string. So SSL_write never blocks, and records share a write.
BIO* new_appender(std::string* out) {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "append");
    BIO_meth_set_write(made, [](BIO* bio, const char* data, int size) {
      static_cast<std::string*>(BIO_get_data(bio))->append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return made;
  }();
  BIO* bio = BIO_new(method);
  BIO_set_data(bio, out);
  BIO_set_init(bio, 1);
  return bio;
}

void release(std::string& buffer) { std::string().swap(buffer); }

}  // namespace

void Channel::adopt(Socket accepted, ThreadPool* greeters) {
  greeters_ = greeters;
  socket_ = std::move(accepted);
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->begin(); });
}

void Channel::connect(const HostPort& peer) {
  if (closed()) return;
  auto connected = [self = shared_from_this()](error_code error, auto&&...) {
    error ? self->lose(error.message()) : self->begin();
  };
  if (is_ip_address(peer.host)) {
    return socket_.async_connect({asio::ip::make_address(peer.host), peer.port}, connected);
  }
  // An old address costs only a retry, since the peer must prove who it is.
  asio::use_service<Names>(context_).find(
      peer.host, kForever,
      [self = shared_from_this(), port = peer.port, connected](const Names::Addresses& addresses) {
        if (!addresses) return self->lose(addresses.error().message);
        std::vector<tcp::endpoint> endpoints;
        for (const auto& address : *addresses) endpoints.emplace_back(address, port);
        if (!self->closed()) asio::async_connect(self->socket_, endpoints, connected);
      });
}

void Channel::begin() {
  if (closed()) return;
  error_code error;
  std::ignore = socket_.set_option(tcp::no_delay(true), error);
  if (socket_.non_blocking(true, error)) return lose(error.message());
  const tcp::endpoint own = socket_.local_endpoint(error);
  peer_ = socket_.remote_endpoint(error);
  if (error) return lose(error.message());
  // A connection to a closed local port can meet itself, and would then keep the port from its owner.
  if (own == peer_) return lose("Connection refused");
  on_this_machine_ = peer_.address().is_loopback() || peer_.address() == own.address();
  if (tls_) {
    SSL_set_bio(tls_.get(), BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE), new_appender(&wire_));
  }
  state_ = State::kHandshaking;
  receive();
}

void Channel::receive() {
  if (greeters_ != nullptr) return handshake_aside();
  flush_due_ = true;  // Whatever is sent from here goes out below.
  if (open() || handshake()) {
    std::array<char, kRecordBytes> buffer;
    for (int reads = 1; open(); ++reads) {
      const size_t size = read_some(buffer.data(), buffer.size());
      if (size == 0) break;
      on_bytes({buffer.data(), size});
      // Waiting reports bytes that are already in the socket, so a short read needs no second to prove it.
      const bool in_openssl = tls_ && open() && SSL_has_pending(tls_.get());
      if (!in_openssl && (size < buffer.size() || reads >= kReadsPerTurn)) break;
    }
  }
  await_bytes();
}

void Channel::await_bytes() {
  flush(false);
  if (closed()) return;
  socket_.async_wait(Socket::wait_read, [self = shared_from_this()](error_code error) {
    if (error) return self->lose(error.message());
    if (!self->closed()) self->receive();
  });
}

bool Channel::handshake() {
  if (const int result = tls_ ? SSL_do_handshake(tls_.get()) : 1; result != 1) {
    handle_tls_failure(result);
    return false;
  }
  state_ = State::kOpen;
  on_open();
  return true;
}

void Channel::handshake_aside() {
  struct Step {
    std::string output;
    std::string failure;
    bool done = false;
  };
  const auto step = std::make_shared<Step>();
  aside_ = true;
  BIO_set_data(SSL_get_wbio(tls_.get()), &step->output);
  const auto work = [this, step] {
    const int result = SSL_do_handshake(tls_.get());
    step->done = result == 1;
    if (!step->done) step->failure = tls_failure(result);
  };
  greeters_->run(work, [this, alive = shared_from_this(), step] {
    aside_ = false;
    BIO_set_data(SSL_get_wbio(tls_.get()), &wire_);
    if (closed()) return close();
    wire_ += step->output;
    if (!step->failure.empty()) {
      write_some();
      return lose(step->failure);
    }
    if (!step->done) return await_bytes();
    greeters_ = nullptr;
    receive();
  });
}

size_t Channel::read_some(char* data, size_t size) {
  if (tls_) {
    const int result = SSL_read(tls_.get(), data, size);
    if (result <= 0) handle_tls_failure(result);
    return std::max(result, 0);
  }
  error_code error;
  const size_t read = socket_.read_some(asio::buffer(data, size), error);
  if (error && error != asio::error::would_block)
    lose(error == asio::error::eof ? kPeerClosed : error.message());
  return read;
}

// Empty if it only needs more bytes. OpenSSL keeps its errors by thread.
std::string Channel::tls_failure(int result) const {
  const int cause = errno;
  const int kind = SSL_get_error(tls_.get(), result);
  if (kind == SSL_ERROR_WANT_READ) return {};
  if (kind != SSL_ERROR_SSL) {
    ERR_clear_error();
    return kind == SSL_ERROR_SYSCALL && cause != 0 ? std::generic_category().message(cause) : kPeerClosed;
  }
  std::string why = "TLS: " + take_openssl_error();
  if (const long check = SSL_get_verify_result(tls_.get()); check != X509_V_OK) {
    why += fmt::format(" ({})", X509_verify_cert_error_string(check));
  }
  return why;
}

void Channel::handle_tls_failure(int result) {
  const std::string why = tls_failure(result);
  if (why.empty()) return;
  write_some();  // The alert tells the peer why.
  lose(why);
}

void Channel::send(std::initializer_list<std::string_view> pieces) {
  if (closed()) return;
  size_t size = clear_.size();
  for (const std::string_view piece : pieces) size += piece.size();
  clear_.reserve(size);
  for (const std::string_view piece : pieces) clear_.append(piece);
  if (flush_due_ || !open()) return;
  flush_due_ = true;
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->flush(false); });
}

void Channel::flush(bool waited) {
  flush_due_ = false;
  if (socket_full_ || closed()) return;
  if (open() && !clear_.empty() && wire_sent_ == 0) {
    if (!tls_ && wire_.empty()) {
      wire_.swap(clear_);
    } else if (!tls_) {
      wire_.append(clear_);
    } else if (const int result = SSL_write(tls_.get(), clear_.data(), clear_.size()); result <= 0) {
      return handle_tls_failure(result);
    }
    release(clear_);
  }
  const size_t written = write_some();
  if (!wire_.empty() || (open() && !clear_.empty())) {
    socket_full_ = true;
    socket_.async_wait(Socket::wait_write, [self = shared_from_this()](error_code error) {
      self->socket_full_ = false;
      error ? self->lose(error.message()) : self->flush(true);
    });
  }
  if (written > 0) on_written(written, waited);
}

size_t Channel::write_some() {
  if (wire_.empty()) return 0;
  error_code error;
  const size_t written = socket_.write_some(asio::buffer(wire_) + wire_sent_, error);
  wire_sent_ += written;
  // A broken socket is also readable, and is given up there, since what the peer sent last may say why.
  if (wire_sent_ == wire_.size() || (error && error != asio::error::would_block)) {
    release(wire_);
    wire_sent_ = 0;
  }
  return written;
}

const X509* Channel::peer_certificate() const {
  return tls_ ? SSL_get0_peer_certificate(tls_.get()) : nullptr;
}

void Channel::finish_sending() {
  error_code ignored;
  std::ignore = socket_.shutdown(Socket::shutdown_send, ignored);
}

void Channel::close() {
  state_ = State::kClosed;
  error_code ignored;
  if (!aside_) std::ignore = socket_.close(ignored);
}

void Channel::lose(const std::string& why) {
  if (closed()) return;
  const auto keep_alive = shared_from_this();
  close();
  on_lost(why);
}

}  // namespace cw::io
