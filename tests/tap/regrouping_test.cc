// A tagger whose batches are regrouped by size, as the live sender does.
#include <gtest/gtest.h>

#include "lab/forward/stand_ins.h"
#include "lab/traffic/frame.h"
#include "os/size_grouper.h"

namespace cw::tap {
namespace {

constexpr Nanos kTurn = 600 * kMicrosecond;

// What became of one chain's packets, which are numbered as they arrive.
struct Passage {
  std::vector<Nanos> arrived;  // The turn.
  std::vector<Nanos> left;
  std::vector<uint32_t> order;  // Their numbers, as they left.
};

class Regrouping : public Outlet {
 public:
  Regrouping(const std::vector<double>& rates, Nanos duration) : passages(rates.size()) {
    for (uint32_t id = 1; id <= rates.size(); ++id) {
      EXPECT_TRUE(tap_->set_chain(lab::bench_chain(id, id, 1), 0));
      mixes_.emplace_back(rates[id - 1], id);
    }
    for (Nanos now = kTurn; now < duration; now += kTurn) turn(now);
  }

  std::vector<Passage> passages;
  size_t packets = 0;
  size_t messages = 0;

 private:
  struct Placed {
    uint64_t rank;
    uint32_t vni;
    uint32_t number;
  };

  Route route(Side /*side*/, const std::string& /*address*/) override { return 0; }
  bool sends_trains() const override { return true; }
  void send(Route /*route*/, uint64_t order, Bytes datagram) override {
    batch_.push_back({grouper_.place(0, datagram.size(), order).rank(), *packet::read_vxlan(datagram),
                      lab::serial_of(datagram.subspan(packet::kVxlanSize))});
  }

  std::vector<Arrival> arrive(Nanos now) {
    std::vector<Arrival> arrivals;
    datagrams_.clear();
    for (uint32_t chain = 0; chain < mixes_.size(); ++chain) {
      while (mixes_[chain].next_time() <= now) {
        const lab::Offer offer = mixes_[chain].next();
        std::vector<uint8_t>& datagram = datagrams_.emplace_back(packet::kVxlanSize + offer.size);
        packet::write_vxlan(datagram.data(), chain + 1);
        lab::write_frame(offer, passages[chain].arrived.size(), &datagram[packet::kVxlanSize]);
        passages[chain].arrived.push_back(now);
        passages[chain].left.push_back(kForever);
        arrivals.push_back({datagram, offer.time});
      }
    }
    std::ranges::stable_sort(arrivals, {}, &Arrival::time);
    return arrivals;
  }

  void turn(Nanos now) {
    tap_->handle(Side::kIn, arrive(now), now);
    std::ranges::stable_sort(batch_, {}, &Placed::rank);
    for (const auto& [rank, vni, number] : batch_) {
      passages[vni - 1].left[number] = now;
      passages[vni - 1].order.push_back(number);
    }
    packets += batch_.size();
    messages += grouper_.groups();
    batch_.clear();
    grouper_.clear();
  }

  std::unique_ptr<Tap> tap_ = Tap::make({Role::kTagger, "tagger", 1}, *this);
  std::vector<lab::Mix> mixes_;
  std::vector<std::vector<uint8_t>> datagrams_;
  io::SizeGrouper grouper_;
  std::vector<Placed> batch_;
};

TEST(Regrouping, NoPacketCrossesACarrier) {
  const Regrouping run({50'000, 10'000, 2000, 500}, 4 * kSecond);
  for (const auto& [arrived, left, order] : run.passages) {
    size_t carriers = 0;
    uint32_t highest = 0;
    for (uint32_t place = 1; place < order.size(); ++place) {
      highest = std::max(highest, order[place - 1]);
      // It waited when nothing ahead of it did, so it is a carrier.
      if (left[place] <= std::max(arrived[place], left[place - 1])) continue;
      ++carriers;
      ASSERT_EQ(order[place], place);
      ASSERT_LT(highest, place);
    }
    EXPECT_GT(carriers, 100);
  }
}

// Here no verifier reports, so each MAC is sent for as long as it may be.
TEST(Regrouping, CarriersLeaveTheMessagesLarge) {
  const Regrouping run(lab::chain_rates(480, 300'000, 1), 4 * kSecond);
  EXPECT_GT(run.packets, 10 * run.messages);
}

}  // namespace
}  // namespace cw::tap
