#include "verify/untier.h"

#include <gmock/gmock.h>

#include "lab/traffic/rewrite.h"
#include "tap/witness.h"

namespace cw::verify {
namespace {

using lab::Frame;
using testing::ElementsAreArray;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

const Connection kClient = lab::make_connection(packet::kTcp, "10.0.0.5", 40000, "198.51.100.9", 443);

Frame segment(uint32_t from, uint32_t to) {
  std::vector<uint8_t> payload;
  for (uint32_t at = from; at < to; ++at) payload.push_back(at * at / 3);
  return lab::build_frame({.connection = kClient, .payload = payload, .tcp_seq = from});
}

// A real witness, and the verifier's undoing of what it says.
class Untying : public testing::Test {
 protected:
  using Identity = std::pair<Digest, Tag>;

  packet::Digested read(const Frame& frame) {
    packet::Digested packet;
    code_.restate(digester_, digester_.digest(frame, packet), packet);
    return packet;
  }

  void enter(const Frame& frame) {
    const packet::Digested packet = read(frame);
    entered_.emplace_back(packet.digest, packet.tag);
    witness_.enter(frame, packet, now_ += kMicrosecond);
  }

  void leave(const Frame& frame) {
    witness_.leave(frame, left_.emplace_back(read(frame)), now_ += kMicrosecond);
  }

  tap::Run run(tap::Side side) {
    tap::Log& log = *logs_.find({1, 0, side});
    log.seal(now_ + 2 * kSecond);
    return log.read(0);
  }

  // What the function's hop is given to match, from the packets in `left_`.
  std::vector<Identity> untied() {
    TraceStream stream;
    for (const packet::Digested& packet : left_)
      stream.push(Trace{.digest = packet.digest, .tag = packet.tag});
    CopyNames names;
    Untier untier(Key{}, names, 2, [](Ref) { return nullptr; });
    untier.add({}, run(tap::Side::kOut).ties);
    untier.untie({}, left_.size(), stream);
    std::vector<Identity> identities;
    for (uint64_t place = 0; place < stream.end(); ++place) {
      if (!stream[place].is(Trace::kNothing))
        identities.emplace_back(stream[place].digest, stream[place].tag);
    }
    return identities;
  }

  std::vector<Identity> entered_;
  std::vector<packet::Digested> left_;

 private:
  packet::Digester digester_{Key{}};
  packet::FieldCode code_{Key{}};
  tap::Logs logs_{tap::Role::kWitness, 1};
  tap::Witness witness_{
      logs_, {.chain = 1, .version = 1, .may_drop = true, .allowed = kPacketPermissions}, 0};
  Nanos now_ = kSecond;
};

TEST_F(Untying, JoinedAndCutSegmentsBecomeThoseThatEnteredInOrder) {
  for (uint32_t from = 0; from < 800; from += 100) enter(segment(from, from + 100));
  for (const auto& [from, to] : {std::pair(0, 30), {30, 300}, {300, 400}, {400, 450}, {450, 470}, {470, 800}})
    leave(lab::masqueraded(segment(from, to)));
  EXPECT_THAT(untied(), ElementsAreArray(entered_));
  EXPECT_THAT(run(tap::Side::kIn).absent, IsEmpty());
}

TEST_F(Untying, TheNextLinkMayReorderThePackets) {
  for (uint16_t id = 0; id < 50; ++id) {
    enter(segment(10 * id, 10 * id + 10));
    leave(lab::with_ip_id(segment(10 * id, 10 * id + 10), id * id % 7));
  }
  std::ranges::reverse(left_);
  EXPECT_THAT(untied(), UnorderedElementsAreArray(entered_));
}

TEST_F(Untying, AFunctionThatRejectsEverythingIsNotSilent) {
  for (uint32_t from = 0; from < 80; from += 10) {
    enter(segment(from, from + 10));
    leave(lab::icmp_error(segment(from, from + 10), "192.0.2.1"));
  }
  EXPECT_THAT(untied(), IsEmpty());
  const std::vector<tap::Absent> absent = run(tap::Side::kIn).absent;
  EXPECT_EQ(std::ranges::count(absent, tap::Absent::Doubt::kNone, &tap::Absent::doubt), 8);
}

}  // namespace
}  // namespace cw::verify
