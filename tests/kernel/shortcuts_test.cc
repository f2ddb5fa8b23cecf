#include <random>

#include "tests/kernel/watcher_fixture.h"

// The programs' fast path, held equal to their plain one.
namespace cw::kernel {
namespace {

// A program that is attached by hand at both ends of the pair, and whose records are read as they are.
struct BareProgram {
  explicit BareProgram(bool takes_shortcuts) {
    for (const Signs::Flags direction : {Signs::kOpenForRx, Signs::kOpenForTx}) {
      if (!takes_shortcuts) program.shortcuts().close(direction);
    }
    const uint32_t handle = takes_shortcuts ? 1 : 2;
    for (const bool sent : {false, true}) {
      const TcFilter filter{index_of(sent ? "a" : "b"), sent ? Point::Direction::kTx : Point::Direction::kRx,
                            handle, 1};
      EXPECT_TRUE(filter.add_clsact() && filter.attach(program.function(sent ? "on_tx" : "on_rx")));
      program.shortcuts().begin_tally(hook_key(filter.interface, sent), true, 0);
    }
  }

  // Without their times and padding.
  std::vector<Packet> take_records() const {
    std::vector<Packet> records;
    Ring& ring = memory->ring();
    for (ring.close(); !ring.is_read();) {
      const std::optional<std::span<uint8_t>> room = ring.front();
      if (!room) continue;
      const auto size = packet::load<Record>(room->data()).size;
      std::fill_n(room->begin(), sizeof(Record::time), 0);
      records.emplace_back(room->begin(), room->begin() + sizeof(Record) + size);
      ring.pop();
    }
    return records;
  }

  uint64_t shortcuts_taken() const {
    return program.shortcuts().tally_of(hook_key(index_of("a"), true)).frames +
           program.shortcuts().tally_of(hook_key(index_of("b"), false)).frames;
  }

  Program program = *Program::load("watch");
  std::unique_ptr<Sampler> sampler = std::move(*Sampler::open(program));
  std::shared_ptr<void> shared = map_memory(program.map("shared"), sizeof(Shared));
  std::unique_ptr<RingMemory> memory =
      std::move(*RingMemory::open(program, *static_cast<Shared*>(shared.get()), 1 << 22, 1 << 22));
  PointMap points{program};
};

class ShortcutTest : public WatcherTest {
 protected:
  static constexpr uint32_t kVnis = 300;  // Enough for the table to grow, and for some to find no place.

  static PointKey key_at(bool sent, uint32_t vni = 0, uint16_t port = 0) {
    return {static_cast<__u32>(index_of(sent ? "a" : "b")), vni, port, sent};
  }

  static PointValue value_of(uint32_t number) {
    PointValue value{.slot = 1 + number % 1000, .point = static_cast<__u16>(number % 7)};
    packet::write_vxlan(value.vxlan, number);
    return value;
  }

  uint32_t any_vni() { return 1 + random() % kVnis * 64; }

  // A tunnel's datagram, now and then with a flaw, a tag or an unfinished checksum.
  void send_any() {
    const bool is_ipv6 = random() % 4 == 0;
    Packet frame = lab::build_frame(
        {.connection = lab::make_connection(packet::kUdp, is_ipv6 ? "2001:db8::8" : "192.0.2.8", 9,
                                            is_ipv6 ? "2001:db8::9" : "192.0.2.9", 4789),
         .payload = in_vxlan(numbered_frame(random(), random() % 1200), any_vni())});
    if (random() % 3 == 0) frame[random() % 72] ^= 1 << random() % 8;
    if (random() % 16 == 0) frame.resize(packet::kEthernetSize + random() % 60);
    if (random() % 8 == 0) frame.insert(frame.begin() + 12, {0x81, 0, 0, static_cast<uint8_t>(random())});
    Offload offload;
    if (random() % 2 == 0) offload = {1, 0, 0, 0, static_cast<uint16_t>(kUdpAt + random() % 3 * 20), 6};
    try_to_send(frame, offload);
  }

  std::mt19937 random{1};
};

TEST_F(ShortcutTest, GivesTheRecordsOfTheLongWayWhilePointsComeAndGo) {
  std::array both{BareProgram(true), BareProgram(false)};
  const auto change = [&](const PointKey& key, const Slice& slice, bool adds) {
    const PointValue value = value_of(key.vni);
    for (BareProgram& each : both)
      adds ? void(each.points.put(key, slice, value)) : each.points.erase(key, slice);
  };
  size_t records = 0;
  for (int round = 0; round < 40; ++round) {
    const bool sent = round % 2 == 0;
    for (int i = 0; i < 30; ++i) change(key_at(sent, any_vni(), 4789), {}, /*adds=*/i < 25);
    if (round % 10 < 4)
      change(key_at(sent), {.vlan = round % 20 < 10 ? std::nullopt : std::optional<uint16_t>(0)},
             round % 10 < 2);
    for (int i = 0; i < 200; ++i) send_any();
    std::array<std::vector<Packet>, 2> got;
    drain_until([&] {  // The kernel may put off receiving.
      for (const size_t each : {0, 1})
        std::ranges::copy(both.at(each).take_records(), std::back_inserter(got.at(each)));
      return got[0].size() == got[1].size() || HasFailure();
    });
    for (std::vector<Packet>& each : got) std::ranges::sort(each);
    for (size_t i = 0; i < got[0].size(); ++i) ASSERT_EQ(in_hex({got[0][i]}), in_hex({got[1][i]})) << round;
    records += got[0].size();
  }
  EXPECT_GT(both[0].shortcuts_taken(), records / 4);
  EXPECT_LT(both[0].shortcuts_taken(), records);
  EXPECT_EQ(both[1].shortcuts_taken(), 0);
}

TEST_F(ShortcutTest, NoRecordMixesTwoValuesOfAPointThatIsChanging) {
  BareProgram bare(true);
  const PointKey key = key_at(/*sent=*/true);
  ASSERT_TRUE(bare.points.put(key, {}, value_of(1)));
  const std::jthread changer([&](const std::stop_token& stop) {
    for (uint32_t number = 1; !stop.stop_requested(); ++number)
      bare.program.shortcuts().put(key, value_of(1 + number % 50'000));
  });
  for (int round = 0; round < 100; ++round) {
    for (int i = 0; i < 200; ++i) send(numbered_frame(i));
    const std::vector<Packet> records = bare.take_records();
    ASSERT_EQ(records.size(), 200);
    for (const Packet& bytes : records) {
      const auto record = packet::load<Record>(bytes.data());
      const PointValue whole = value_of(packet::read_vxlan(record.vxlan).value());
      ASSERT_EQ(std::pair(record.slot, record.point), std::pair(whole.slot, whole.point));
    }
  }
}

// Each CPU's frames are added to the tally that its hook's point names.
class TalliesTest : public testing::Test {
 protected:
  static constexpr uint32_t kCpus = 3;
  static constexpr uint32_t kAll = 2 * kTallyRows;

  TallyNumber begin(uint32_t interface, Nanos now = 0, bool anew = false) {
    const PointKey key{.interface = interface};
    shortcuts.put(key, {.slot = 1});
    shortcuts.begin_tally(hook_key(interface, false), anew, now);
    const auto* entry = std::ranges::find(pages->shortcuts, interface,
                                          [](const Shortcut& each) { return each.key.interface; });
    const TallyNumber number = entry->tally;
    shortcuts.erase(key);
    return number;
  }

  void add(TallyNumber number, uint64_t frames) {
    for (uint32_t cpu = 0; cpu < kCpus && number != kNoTally; ++cpu)
      lanes[number / 2 + cpu].tallies[number % 2].frames += frames;
  }

  uint64_t frames_at(uint32_t interface) const {
    return shortcuts.tally_of(hook_key(interface, false)).frames;
  }

  std::shared_ptr<SharedPages> pages{new SharedPages};
  std::shared_ptr<Lane[]> lanes{new Lane[size_t{kTallyRows} * kCpus]};
  Shortcuts shortcuts{pages, lanes, kCpus};
};

TEST_F(TalliesTest, NoTwoHooksShareOneAndFurtherHooksHaveNone) {
  std::map<uint32_t, TallyNumber> numbers;
  for (uint32_t interface = 1; interface <= kAll; ++interface)
    add(numbers[interface] = begin(interface), interface);
  for (const auto& [interface, number] : numbers) EXPECT_EQ(frames_at(interface), kCpus * interface);
  EXPECT_EQ(begin(kAll + 1), kNoTally);
}

TEST_F(TalliesTest, OneThatHasEndedRestsAndThenCountsFromNothing) {
  const TallyNumber first = begin(1);
  add(first, 5);
  EXPECT_EQ(begin(1), first);
  EXPECT_EQ(frames_at(1), 5 * kCpus);
  shortcuts.end_tally(hook_key(1, false), 0);
  EXPECT_NE(begin(2, kSecond), first);
  EXPECT_EQ(begin(3, 60 * kSecond), first);
  add(first, 1);
  EXPECT_EQ(frames_at(3), kCpus);
  begin(3, 60 * kSecond, /*anew=*/true);
  EXPECT_EQ(frames_at(3), 0);
}

}  // namespace
}  // namespace cw::kernel
