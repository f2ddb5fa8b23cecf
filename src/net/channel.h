#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <string>

#include "base/text.h"
#include "net/tls.h"
#include "os/host.h"

namespace cw::io {

class ThreadPool;

// One TCP connection, with or without TLS, under both the node protocol and HTTP. It holds no buffer while
// idle, and sends all that was queued in one turn of the loop with one write.
//
// A protocol derives from it. The on_ functions never run inside a call made by the protocol, nor after
// close(). Pending I/O keeps the object alive until it is closed.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  // With an empty `tls` the bytes go in the clear.
  Channel(boost::asio::io_context& context, TlsSession tls)
      : context_(context), socket_(context), tls_(std::move(tls)) {}
  virtual ~Channel() = default;

  // With `greeters`, which must outlast its being open, the TLS handshake is worked out on their threads.
  void adopt(Socket accepted, ThreadPool* greeters = nullptr);
  void connect(const HostPort& peer);

  // May be called before the channel is open. The protocol bounds queued().
  void send(std::initializer_list<std::string_view> pieces);
  void send(std::string_view bytes) { send({bytes}); }
  size_t queued() const { return clear_.size() + wire_.size() - wire_sent_; }

  void close();

  bool has_agreed_on(Edition edition) const { return io::has_agreed_on(*tls_, edition); }

  bool connected() const { return state_ == State::kHandshaking || state_ == State::kOpen; }
  bool open() const { return state_ == State::kOpen; }
  bool closed() const { return state_ == State::kClosed; }
  bool on_this_machine() const { return on_this_machine_; }
  const boost::asio::ip::tcp::endpoint& peer() const { return peer_; }

 protected:
  // From on_open() onward. Null if the peer showed none.
  const X509* peer_certificate() const;

  virtual void on_open() {}
  virtual void on_bytes(std::string_view bytes) = 0;

  // The socket has taken `bytes`, after being full if `waited`.
  virtual void on_written(size_t /*bytes*/, bool /*waited*/) {}

  virtual void on_lost(const std::string& why) = 0;

  // Closes, and runs on_lost() at once.
  void lose(const std::string& why);

  // Tells the peer that nothing more will come, and goes on reading.
  void finish_sending();

 private:
  enum class State : uint8_t { kConnecting, kHandshaking, kOpen, kClosed };

  void begin();
  void receive();
  void await_bytes();
  bool handshake();
  void handshake_aside();
  std::string tls_failure(int result) const;
  size_t read_some(char* data, size_t size);
  void handle_tls_failure(int result);
  void flush(bool waited);
  size_t write_some();

  boost::asio::io_context& context_;
  Socket socket_;
  TlsSession tls_;
  ThreadPool* greeters_ = nullptr;  // Until the handshake is done.
  bool aside_ = false;              // One of them is using the session and the socket.
  boost::asio::ip::tcp::endpoint peer_;
  std::string clear_;  // Not yet encrypted, or waiting for `wire_` to empty.
  std::string wire_;   // For the socket, which has taken the first `wire_sent_` bytes.
  size_t wire_sent_ = 0;
  State state_ = State::kConnecting;
  bool flush_due_ = false;
  bool socket_full_ = false;
  bool on_this_machine_ = false;
};

}  // namespace cw::io
