// IP fragments are named with ports of 0, so a search by port must not pass over them.

#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Fragments : public testing::Test, public Cluster {
 protected:
  static constexpr const char* kWholeCall =
      "src_ip=192.0.2.2&src_port=1002&dest_ip=198.51.100.9&dest_port=53&proto=UDP";

  static Connection portless(uint64_t number, uint8_t proto = 17) {
    Connection connection = connection_of(number);
    connection.src_port = connection.dest_port = 0;
    connection.proto = proto;
    return connection;
  }

  static Verdict naming(const Connection& connection, uint64_t block) {
    Verdict verdict = tampered(kPoolFlow, block, Kind::kModify);
    verdict.findings[0].connection = connection;
    return verdict;
  }

  std::vector<Json> sequences(const std::string& rest, const char* member = "verdicts") {
    return column(get("/v1/chains/web/" + rest)->body[member], "sequence");
  }
};

TEST_F(Fragments, MayBeOfAnyConnectionBetweenTheirAddresses) {
  save(kWeb, {naming(portless(2), 0), naming(portless(3), 1), naming(portless(2, 6), 2),
              naming(portless(2, 1), 3), naming(connection_of(2), 4)});
  EXPECT_THAT(sequences(fmt::format("connection?{}", kWholeCall), "findings"), ElementsAre(0, 4));
  EXPECT_THAT(sequences(fmt::format("verdicts?{}", kWholeCall)), ElementsAre(0, 4));
  EXPECT_THAT(sequences("verdicts?ip=192.0.2.2&port=1002"), ElementsAre(0, 2, 4));
}

TEST_F(Fragments, InIpv6MayHideTheirProtocol) {
  save(kWeb, {naming({.src = {0x20, 0x01, 0x0d, 0xb8}, .proto = 60, .family = 6}, 0)});
  EXPECT_THAT(sequences("verdicts?ip=2001:db8::&port=53&proto=UDP"), ElementsAre(0));
  EXPECT_THAT(
      sequences("connection?src_ip=2001:db8::&src_port=9&dest_ip=::&dest_port=53&proto=UDP", "findings"),
      ElementsAre(0));
  EXPECT_THAT(sequences("verdicts?ip=2001:db8::1&port=53&proto=UDP"), IsEmpty());
}

}  // namespace
}  // namespace cw::node::test
