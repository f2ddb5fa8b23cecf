#include "lab/faults/relay.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "os/free_ports.h"

namespace cw::lab {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

void put(tcp::socket& socket, char byte) { asio::write(socket, asio::buffer(&byte, 1)); }

char take(tcp::socket& socket) {
  char byte = 0;
  asio::read(socket, asio::buffer(&byte, 1));
  return byte;
}

// If the relay failed to tell whose a connection is, every cut would silently do nothing.
TEST(Relay, HoldsOneDirectionUntilItIsHealed) {
  const uint16_t port = *io::find_free_ports(2);
  const auto pid = [](const std::string& node) { return node == "caller" ? getpid() : 0; };
  const auto relay = Relay::open({.ports = {{"called", port}, {"caller", port + 1}}, .pid = pid});
  ASSERT_TRUE(relay) << relay.error().message;
  asio::io_context io;
  tcp::acceptor acceptor(io, {asio::ip::make_address(Relay::kBack), port});
  tcp::socket caller(io);
  caller.connect({asio::ip::make_address(Relay::kFront), port});
  tcp::socket called = acceptor.accept();

  std::shared_ptr<void> cut = (*relay)->cut({"caller"}, {"called"});
  put(caller, 'a');
  for (int trip = 0; trip < 100; ++trip) {
    put(called, 'b');
    ASSERT_EQ(take(caller), 'b');
  }
  EXPECT_EQ(called.available(), 0);
  cut.reset();
  EXPECT_EQ(take(called), 'a');
}

}  // namespace
}  // namespace cw::lab
