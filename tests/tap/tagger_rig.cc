#include "tests/tap/tagger_rig.h"

#include "packet/bytes.h"

namespace cw::tap {
namespace {

pb::Chain settings(pb::FlowPolicy flows) {
  pb::Chain chain = default_chain(1, Key{});
  chain.set_flows(flows);
  return chain;
}

}  // namespace

TaggerRig::TaggerRig(pb::FlowPolicy flows, const TaggerOptions& options)
    : tagger(*this, options),
      chain(tagger.open(settings(flows), 1)),
      replay_(tagger, [this](Departure& departure, const packet::Digested&, Nanos now) {
        departure.left = now;
        departures.push_back(departure);
      }) {}

void TaggerRig::send(uint32_t connection, Nanos now, std::optional<Digest> contents) {
  packet::Digested packet{.digest = (contents ? *contents * 0x9e3779b97f4a7c15 : digests_()) & kDigestMask,
                          .tag = connection * 0x9e3779b1,
                          .connection = {.src_port = static_cast<uint16_t>(connection % 1000), .family = 4}};
  packet::store(packet.connection.src.data(), connection / 1000);
  replay_.arrive(chain, packet, {.serial = sent_++, .arrived = now, .packet = packet}, now);
}

void TaggerRig::send_steadily(uint32_t first_connection, uint32_t connections, Nanos gap, Nanos from,
                              Nanos to) {
  for (Nanos now = from; now < to; now += gap) send(first_connection + (now / gap) % connections, now);
}

void TaggerRig::finish(Nanos now) {
  tagger.close(chain, std::max(now, replay_.drain()));
  EXPECT_EQ(departures.size(), sent_);
  EXPECT_EQ(logged_, sent_);
  EXPECT_TRUE(open_.empty());
  EXPECT_EQ(pool_.packets, 0);
  EXPECT_EQ(tagger.stats().flows, 0);
  EXPECT_EQ(tagger.next_deadline(), kForever);
}

void TaggerRig::open(const Opened& opened) {
  EXPECT_GE(opened.flow, kFirstOwnFlow);
  EXPECT_TRUE(opened.connection.has_value());
  const Block block{.flow = opened.flow, .number = opened.block};
  EXPECT_TRUE(open_.emplace(opened.tag, block).second);
}

void TaggerRig::close(Block& block, const Closed& closed, Nanos now) {
  EXPECT_GT(block.packets, 0);
  EXPECT_EQ(std::tie(closed.packets, closed.first, closed.last),
            std::tie(block.packets, block.first, block.last));
  EXPECT_EQ(block.number, next_block_[block.flow]++);
  EXPECT_LE(now - block.first, kMaxBlockTime);
  block.closed = now;
  blocks.push_back(std::exchange(block, {}));
}

void TaggerRig::append(ChainId /*id*/, Run run, const PackedPackets& packets) {
  ASSERT_EQ(run.count, packets.size());
  EXPECT_TRUE(run.count > 0 || run.manifest.round);
  EXPECT_LE(run.count, kMaxRunPackets);
  EXPECT_LT(run.last - run.first, kMaxRunTime);
  EXPECT_GE(run.first, runs.empty() ? 0 : runs.back().last);
  if (const std::optional<timing::Arrivals>& arrivals = run.manifest.arrivals) {
    size_t index = 0;
    int64_t start = arrivals->plan.cell_start(run.first / kMicrosecond);
    for (const auto& [step, count] : arrivals->cells) {
      start += step * arrivals->plan.cell();
      for (const size_t end = index + count; index < end; ++index)
        ASSERT_EQ(arrivals->plan.cell_start(packets.sighting(index).time / kMicrosecond), start);
    }
    EXPECT_EQ(index, run.count);
  }
  for (const Opened& opened : run.manifest.opened) open(opened);

  for (const Detail& packet : packets.details()) {
    const Departure& departure = departures.at(logged_++);
    ASSERT_EQ(packet.sighting, departure.packet.at(departure.arrived - departure.arrived % kMicrosecond));
    const auto own = open_.find(packet.sighting.tag);
    Block& block = own == open_.end() ? pool_ : own->second;
    if (block.packets++ == 0) block.first = packet.sighting.time;
    block.last = packet.sighting.time;
  }

  if (const std::optional<Round>& round = run.manifest.round) {
    EXPECT_EQ(round->first_number, blocks.size());
    EXPECT_EQ(round->pool.has_value(), pool_.packets > 0 && !round->unfinished);
    EXPECT_LE(round->blocks.size(), kFlowsPerPart);
    pool_.number = round->pool_block;
    if (round->pool) close(pool_, *round->pool, run.last);
    for (const Closed& closed : round->blocks) {
      close(open_.at(closed.tag), closed, run.last);
      open_.erase(closed.tag);
    }
  }
  runs.push_back(std::move(run));
}

}  // namespace cw::tap
