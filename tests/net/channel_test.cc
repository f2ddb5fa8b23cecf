#include "net/channel.h"

#include <gtest/gtest.h>

#include <boost/asio/read.hpp>

namespace cw::io {
namespace {

namespace asio = boost::asio;

class Sender final : public Channel {
 public:
  using Channel::Channel;

 private:
  void on_bytes(std::string_view) override {}
  void on_lost(const std::string& why) override { ADD_FAILURE() << why; }
};

TEST(Channel, KeepsWhatAFullSocketTookNoneOf) {
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  Channel::Socket writer(context);
  writer.connect(acceptor.local_endpoint());
  Channel::Socket reader = acceptor.accept();
  writer.set_option(asio::socket_base::send_buffer_size(4096));
  writer.non_blocking(true);
  size_t filled = 0;
  for (boost::system::error_code full; !full;) filled += writer.write_some(asio::buffer("x", 1), full);

  const auto sender = std::make_shared<Sender>(context, nullptr);
  sender->adopt(std::move(writer));
  sender->send("first ");
  context.run_one();
  sender->send("second");

  std::string received;
  asio::async_read(reader, asio::dynamic_buffer(received), [](boost::system::error_code, size_t) {});
  while (sender->queued() > 0) context.run_one();
  sender->close();
  context.run();
  EXPECT_EQ(received.substr(filled), "first second");
}

}  // namespace
}  // namespace cw::io
