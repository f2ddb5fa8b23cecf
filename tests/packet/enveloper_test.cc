#include "packet/enveloper.h"

#include <gtest/gtest.h>

#include "lab/traffic/packet_builder.h"
#include "packet/digester.h"
#include "packet/vxlan.h"

namespace cw::packet {
namespace {

using Datagram = std::vector<uint8_t>;

constexpr size_t kTypeAt = kVxlanSize + 12;

class EnveloperTest : public ::testing::Test {
 protected:
  static Datagram make(lab::PacketSpec spec = {}, const char* host = "192.0.2.1", size_t payload_size = 40) {
    const Datagram payload(payload_size, 'x');
    spec.connection = lab::make_connection(kUdp, host, 9, host, 53);
    spec.payload = payload;
    Datagram datagram = lab::build_frame(spec);
    datagram.insert(datagram.begin(), kVxlanSize, 0);
    write_vxlan(datagram.data(), 100);
    return datagram;
  }

  Envelope envelope(Bytes datagram) {
    Digested digested;
    const Parsed parsed = digester.digest(datagram.subspan(kVxlanSize), digested);
    return enveloper.envelope(datagram, parsed, digested.health);
  }

  Key key = *Key::from_bytes(std::string(Key::kSize, 'k'));
  Digester digester{key};
  Enveloper enveloper{key};
};

TEST_F(EnveloperTest, EveryBitIsInTheDigestOrTheEnvelope) {
  Datagram tagged = make();
  tagged.insert(tagged.begin() + kTypeAt, {0x88, 0xa8, 0, 5, 0x81, 0, 0, 7});
  for (const Datagram& whole : {make(), make({.ttl = 1}), make({}, "2001:db8::1"), tagged}) {
    const Envelope before = envelope(whole);
    for (size_t bit = 0; bit < 8 * whole.size(); ++bit) {
      Datagram changed = whole;
      changed[bit / 8] ^= 1 << bit % 8;
      const auto digest = [&](Bytes bytes) { return digester.digest(bytes.subspan(kVxlanSize)).digest; };
      EXPECT_TRUE(envelope(changed) != before || digest(changed) != digest(whole)) << bit;
    }
    EXPECT_EQ(envelope(whole), before);
  }
}

TEST_F(EnveloperTest, PacketsBehindOneHeaderShareTheKeyedBits) {
  const Envelope header = envelope(make()) & kHeaderMask;
  EXPECT_NE(header, 0);
  EXPECT_EQ(envelope(make({.ttl = 9, .traffic_class = 0xb8})), header | 0xb809);
  EXPECT_EQ(envelope(make({.ttl = 9, .traffic_class = 0xb8}, "2001:db8::1")), header | 0xb809);
}

TEST_F(EnveloperTest, ATrailerCountsAndPaddingDoesNot) {
  Datagram small = make({}, "192.0.2.1", 1);
  const Envelope before = envelope(small);
  small.resize(kVxlanSize + 60);
  EXPECT_EQ(envelope(small), before);
  small.resize(9000);
  EXPECT_NE(envelope(small), before);
}

TEST_F(EnveloperTest, TakesFramesOfAnyLengthAndDependsOnTheKey) {
  const Datagram whole = make();
  for (size_t size = kVxlanSize; size <= whole.size(); ++size) {
    const Datagram cut(whole.begin(), whole.begin() + size);
    Enveloper other(*Key::from_bytes(std::string(Key::kSize, 'o')));
    EXPECT_NE(other.envelope(cut, parse(Bytes(cut).subspan(kVxlanSize)), Health::kHealthy) & kHeaderMask,
              envelope(cut) & kHeaderMask);
  }
}

}  // namespace
}  // namespace cw::packet
