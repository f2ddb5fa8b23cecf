#include <sys/mman.h>
#include <sys/sendfile.h>

#include "tests/kernel/watcher_fixture.h"

// A sender writes to a page after it has sent from it.
namespace cw::kernel::lent_pages_test {
namespace {

class LentPagesTest : public WatcherTest {
 protected:
  static io::Descriptor open_socket(int type, int (*call)(int, const sockaddr*, socklen_t)) {
    const io::Endpoint place = *io::Endpoint::resolve("127.0.0.1:4789");
    io::Descriptor line(socket(AF_INET, type | SOCK_CLOEXEC, 0));
    const timeval patience{.tv_sec = 60};
    setsockopt(line.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    EXPECT_EQ(call(line.get(), reinterpret_cast<const sockaddr*>(&place.address), place.size()), 0) << errno;
    return line;
  }

  void watch(tap::Role role, const std::string& point) {
    watcher.reset();
    watcher = std::move(*Watcher::open({.role = role, .node = "w", .adds_clsact = true}));
    pb::Chain settings;
    settings.set_id(1);
    settings.set_vni(1);
    pb::Tap& tap = role == tap::Role::kTagger ? *settings.mutable_tagger() : *settings.mutable_exit();
    tap.set_node("w");
    tap.add_points(point);
    watcher->set_chain(settings);
  }

  void expect_received_as_sent(const io::Descriptor& sender, const io::Descriptor& receiver,
                               const Packet& bytes) {
    const io::Descriptor page(memfd_create("page", MFD_CLOEXEC));
    ASSERT_EQ(pwrite(page.get(), bytes.data(), bytes.size(), 0), bytes.size());
    ASSERT_EQ(sendfile(sender.get(), page.get(), nullptr, bytes.size()), bytes.size());
    Packet got(bytes.size());
    ASSERT_EQ(recv(receiver.get(), got.data(), got.size(), MSG_PEEK | MSG_WAITALL), got.size());
    ASSERT_EQ(pwrite(page.get(), Packet(bytes.size(), 'x').data(), bytes.size(), 0), bytes.size());
    ASSERT_EQ(recv(receiver.get(), got.data(), got.size(), 0), got.size());
    EXPECT_TRUE(got == bytes);
    sink = {};
    drain();
    EXPECT_THAT(sink.got[0], testing::Not(testing::IsEmpty()));
    EXPECT_THAT(sink.lapses, testing::IsEmpty());
  }
};

TEST_F(LentPagesTest, V903_ADatagramStaysAsItsTapSawIt) {
  const io::Descriptor receiver = open_socket(SOCK_DGRAM, bind);
  const io::Descriptor sender = open_socket(SOCK_DGRAM, connect);
  for (const tap::Role role : {tap::Role::kTagger, tap::Role::kExit}) {
    for (const char* point : {"lo:tx", "lo:rx", "lo:tx:4789"}) {
      SCOPED_TRACE(point);
      watch(role, point);
      expect_received_as_sent(sender, receiver, in_vxlan(numbered_frame(1, 1000), 1));
    }
  }
}

TEST_F(LentPagesTest, V904_SoDoSingleAndMergedSegments) {
  io::OwnNetwork::run("ip link set dev lo mtu 1500");
  const io::Descriptor listener = open_socket(SOCK_STREAM, bind);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  const io::Descriptor sender = open_socket(SOCK_STREAM, connect);
  const io::Descriptor receiver(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  watch(tap::Role::kTagger, "lo:tx");
  for (const size_t size : {1000, 10'000}) expect_received_as_sent(sender, receiver, Packet(size, 's'));
}

}  // namespace
}  // namespace cw::kernel::lent_pages_test
