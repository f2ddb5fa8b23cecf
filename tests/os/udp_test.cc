#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>

#include "os/udp_sender.h"
#include "packet/train.h"

namespace cw::io {
namespace {

UdpSocket open_socket(const std::string& address = "127.0.0.1:0") {
  return std::move(*UdpSocket::open(address));
}

std::vector<std::vector<uint8_t>> receive(UdpSocket& socket, size_t count) {
  std::vector<std::vector<uint8_t>> all;
  const int fd = socket.fd();
  Nanos last = 0;
  while (all.size() < count && wait_readable({&fd, 1}, monotonic_now() + 10 * kSecond) != 0) {
    const Nanos through = socket.through();
    for (const Datagram& datagram : socket.receive()) {
      EXPECT_GT(datagram.time, through);
      EXPECT_GE(datagram.time, std::exchange(last, datagram.time));
      all.emplace_back(datagram.bytes.begin(), datagram.bytes.end());
    }
  }
  return all;
}

TEST(Udp, DatagramsOfEverySizeArriveWholeAndInOrder) {
  UdpSocket socket = open_socket();
  UdpSender sender(socket);
  std::vector<std::vector<uint8_t>> sent;
  for (const size_t size : {100, 100, 100, 40, 40, 0, 0, 1, 1400, 1400, 65'507, 100}) {
    sender.add(socket.local(), sent.emplace_back(size, sent.size()));
  }
  sender.flush();
  EXPECT_EQ(receive(socket, sent.size()), sent);
  EXPECT_EQ(sender.totals().sent, sent.size());
  EXPECT_LT(sender.totals().messages, sent.size());
}

TEST(Udp, LentDatagramsArriveWholeWhetherOrNotTheyLieTogether) {
  UdpSocket socket = open_socket();
  UdpSender sender(socket);
  std::vector<uint8_t> lent(200);
  std::iota(lent.begin(), lent.end(), 0);
  sender.lend(lent);
  std::vector<std::vector<uint8_t>> sent;
  for (const auto& [start, size] :
       {std::pair{0, 10}, {10, 10}, {20, 4}, {30, 20}, {50, 20}, {100, 20}, {120, 20}}) {
    const Bytes datagram = Bytes(lent).subspan(start, size);
    sender.add(socket.local(), datagram);
    sent.emplace_back(datagram.begin(), datagram.end());
  }
  std::vector<uint8_t> reused(20, 1);
  sender.add(socket.local(), sent.emplace_back(reused));
  sender.add(socket.local(), reused);
  sent.push_back(reused);
  std::ranges::fill(reused, 2);
  sender.flush();
  EXPECT_EQ(receive(socket, sent.size()), sent);
  EXPECT_EQ(sender.totals().messages, 2);
}

TEST(Udp, AFailedSendIsCountedAndTheRestGoOn) {
  UdpSocket socket = open_socket();
  UdpSender sender(socket);
  sender.add(socket.local(), std::vector<uint8_t>(70'000));
  sender.add(Endpoint{}, std::vector<uint8_t>(10));
  sender.add(socket.local(), std::vector<uint8_t>(10));
  sender.flush();
  EXPECT_EQ(sender.totals().failed, 2);
  EXPECT_EQ(receive(socket, 1).size(), 1);
}

TEST(Udp, AnAddressInUseOrMalformedIsNamed) {
  const UdpSocket socket = open_socket();
  EXPECT_THAT(UdpSocket::open(socket.local().text()).error().message,
              ::testing::HasSubstr(socket.local().text()));
  EXPECT_THAT(UdpSocket::open("nonsense").error().message, ::testing::HasSubstr("nonsense"));
}

TEST(ArrivalTime, SurvivesAStepOfTheWallClock) {
  constexpr Nanos kOffset = 1000 * kSecond;
  constexpr Nanos kNow = 50 * kSecond;
  constexpr Nanos kArrived = kNow - kMillisecond;
  constexpr Nanos kEarliest = kNow - 100 * kMillisecond;
  for (const Nanos step : {Nanos{0}, -kSecond, 5 * kSecond}) {
    const ClockPair now{kNow, kOffset + step};
    EXPECT_EQ(arrival_time(kArrived + kOffset, kEarliest, now, kOffset), kArrived);
    EXPECT_EQ(arrival_time(kArrived + kOffset + step, kEarliest, now, kOffset), kArrived);
  }
  EXPECT_EQ(arrival_time(0, kEarliest, {kNow, kOffset}, kOffset), kEarliest);
}

TEST(SizeGrouper, GroupsAreSendableAndKeepEachOrder) {
  std::mt19937_64 random(1);
  SizeGrouper grouper;
  for (int batch = 0; batch < 50; ++batch, grouper.clear()) {
    std::map<uint64_t, uint64_t> last_rank;
    std::map<size_t, std::vector<std::pair<uint64_t, size_t>>> groups;
    std::set<size_t> tailed;
    for (int i = 0; i < 2000; ++i) {
      const uint64_t destination = random() % 3, order = random() % 200;
      const size_t size = std::array{64, 200, 1400}[random() % 3];
      const SizeGrouper::Place place = grouper.place(destination, size, order);
      ASSERT_GE(place.rank(), std::exchange(last_rank[order], place.rank()));
      auto& members = groups[place.group];
      members.emplace_back(destination, size);
      ASSERT_EQ(destination, members.front().first);
      ASSERT_TRUE(place.tail ? size < members.front().second && tailed.insert(place.group).second
                             : size == members.front().second);
      ASSERT_LE(members.size(), packet::kMaxTrainDatagrams);
      ASSERT_LE(members.size() * members.front().second, packet::kMaxTrainBytes);
    }
    EXPECT_LT(grouper.groups(), 500);
  }
}

}  // namespace
}  // namespace cw::io
