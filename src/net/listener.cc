#include "net/listener.h"

namespace cw::io {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

Status Listener::listen(const std::string& address, Handler handler) {
  const auto where = parse_host_port(address);
  if (!where) return where.error();
  try {
    tcp::resolver resolver(acceptor_.get_executor());
    const tcp::endpoint endpoint =
        *resolver.resolve(where->host, std::to_string(where->port), tcp::resolver::numeric_service).begin();
    acceptor_.open(endpoint.protocol());
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    acceptor_.bind(endpoint);
    acceptor_.listen();
  } catch (const boost::system::system_error& error) {
    return fail(Code::kIo, "cannot listen on {}: {}", address, error.code().message());
  }
  handler_ = std::move(handler);
  accept_next();
  return {};
}

void Listener::close() {
  error_code ignored;
  std::ignore = acceptor_.close(ignored);
}

uint16_t Listener::port() const { return acceptor_.is_open() ? acceptor_.local_endpoint().port() : 0; }

void Listener::accept_next() {
  if (!acceptor_.is_open()) return;
  acceptor_.async_accept([this](error_code error, Channel::Socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (!error) {
      handler_(std::move(socket));
      return accept_next();
    }
    // Out of descriptors, most likely. Trying again at once would spin.
    pause_.expires_after(std::chrono::milliseconds(100));
    pause_.async_wait([this](error_code cancelled) {
      if (!cancelled) accept_next();
    });
  });
}

}  // namespace cw::io
