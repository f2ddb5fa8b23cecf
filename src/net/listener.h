#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>

#include "net/channel.h"

namespace cw::io {

// Accepts TCP connections for as long as it lives.
class Listener {
 public:
  using Handler = std::function<void(Channel::Socket)>;

  explicit Listener(boost::asio::io_context& context) : acceptor_(context), pause_(context) {}

  Status listen(const std::string& address, Handler handler);

  void close();  // Another process may then listen there. The accepted connections stay.

  // 0 unless it listens.
  uint16_t port() const;

 private:
  void accept_next();

  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer pause_;
  Handler handler_;
};

}  // namespace cw::io
