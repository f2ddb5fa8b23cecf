#include "push/courier.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>

#include "net/authority.h"

namespace cw::push {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::HasSubstr;

// The test's own thread plays a receiver on loopback, to which two incidents are on their way.
class Couriers : public testing::Test {
 protected:
  Couriers() {
    tls.use_certificate_chain(asio::buffer(issued));
    tls.use_private_key(asio::buffer(issued), asio::ssl::context::pem);
  }

  void accept(const char* scheme) {
    const std::string url = fmt::format("{}://127.0.0.1:{}", scheme, listener.local_endpoint().port());
    const Json incident{{"id", "1.1"}, {"type", "drop"}, {"severity", "info"}};
    courier.deliver({*Receiver::parse(url),
                     *Allowance::parse({"127.0.0.1"}),
                     trusted,
                     std::string(32, 's'),
                     {incident, incident},
                     stop.get_token()},
                    [this](Receipt given) {
                      receipt = std::move(given);
                      home.stop();
                    });
    // On a thread, since the analyser loses track of Asio's locks and would then object to each read.
    std::thread([this] { stream.emplace(listener.accept(), tls); }).join();
    setsockopt(stream->next_layer().native_handle(), IPPROTO_TCP, TCP_CORK, &is_corked, sizeof is_corked);
    std::ignore = stream->handshake(asio::ssl::stream_base::server, error);
  }

  void answer(const std::string& text) {
    std::string request;
    asio::read_until(*stream, asio::dynamic_buffer(request), '}');
    asio::write(*stream, asio::buffer(text), error);
  }

  std::string read_to_end(auto& from) {
    std::string all;
    asio::read(from, asio::dynamic_buffer(all), error);
    return all;
  }

  Receipt await_receipt() {
    home.run();
    return receipt;
  }

  const io::Authority authority = *io::Authority::create();
  const std::string issued = *authority.issue("127.0.0.1");
  std::string trusted = authority.certificate_pem();
  asio::io_context context;
  asio::ssl::context tls{asio::ssl::context::tls_server};
  tcp::acceptor listener{context, {asio::ip::address_v4::loopback(), 0}};
  std::optional<asio::ssl::stream<tcp::socket>> stream;
  boost::system::error_code error;
  int is_corked = 0;  // Then what follows the handshake travels with its end.
  std::stop_source stop;
  Receipt receipt;
  io::EventLoop home;
  Courier courier{home};
};

TEST_F(Couriers, H705_PassOverInterimAnswersAndCountALargePage) {
  accept("https");
  answer(
      "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\ncontent-length: "
      "300000\r\n\r\n");
  EXPECT_EQ(await_receipt().delivered, 1);
  EXPECT_EQ(receipt.error, "");
}

TEST_F(Couriers, H709_CloseTheConnectionWhenCalledOff) {
  accept("https");
  answer("");
  stop.request_stop();
  EXPECT_EQ(read_to_end(*stream), "");
  EXPECT_EQ(await_receipt().delivered, 0);
  EXPECT_EQ(receipt.error, "");
}

TEST_F(Couriers, H717_GiveUpOnAReceiverThatNeverStopsSending) {
  accept("https");
  answer("");
  while (!error)
    asio::write(*stream, asio::buffer(std::string_view("HTTP/1.1 102 Processing\r\n\r\n")), error);
  EXPECT_THAT(await_receipt().error, HasSubstr("in time"));
}

TEST_F(Couriers, H720_TrustACertificateThatIsNoRoot) {
  trusted = issued;
  accept("https");
  answer("HTTP/1.0 200 OK\r\n\r\n");
  EXPECT_EQ(await_receipt().delivered, 1);
}

TEST_F(Couriers, H723_DoNotCountWhatARefusingSyslogReceiverThrowsAway) {
  tls.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  accept("syslog+tls");
  read_to_end(stream->next_layer());
  stream.reset();
  EXPECT_EQ(await_receipt().delivered, 0);
  EXPECT_THAT(receipt.error, HasSubstr("client certificate"));
}

TEST_F(Couriers, CountWhatASyslogReceiverTakesWithoutTheCertificateThatItAskedFor) {
  tls.set_verify_mode(asio::ssl::verify_peer);
  accept("syslog+tls");
  read_to_end(*stream);
  stream->shutdown();
  stream.reset();
  EXPECT_EQ(await_receipt().delivered, 2) << receipt.error;
}

TEST_F(Couriers, H715_CloseFirstOnceASyslogReceiverHasAnswered) {
  accept("syslog+tls");
  EXPECT_THAT(read_to_end(*stream), HasSubstr("1.1"));
  stream->shutdown();
  read_to_end(stream->next_layer());
  stream.reset();
  EXPECT_EQ(await_receipt().delivered, 2) << receipt.error;
}

TEST_F(Couriers, N2380_TakeACloseThatComesUnaskedForARefusal) {
  SSL_CTX_set_max_proto_version(tls.native_handle(), TLS1_2_VERSION);
  is_corked = 1;
  accept("syslog+tls");
  std::ignore = stream->shutdown(error);
  read_to_end(stream->next_layer());
  stream.reset();
  EXPECT_EQ(await_receipt().delivered, 0);
}

TEST_F(Couriers, N2624_CountAnAnswerWithLongHeaders) {
  accept("https");
  answer("HTTP/1.0 200 OK\r\npolicy: " + std::string(20'000, 'x') + "\r\n\r\n");
  EXPECT_EQ(await_receipt().delivered, 1);
}

TEST_F(Couriers, N2625_TakeAnUnannouncedCloseAfterAnAnswerForNoFailure) {
  accept("https");
  answer("HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n");
  answer("");
  stream.reset();
  EXPECT_EQ(await_receipt().delivered, 1);
  EXPECT_EQ(receipt.error, "");
}

}  // namespace
}  // namespace cw::push
