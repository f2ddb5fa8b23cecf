#include "lab/traffic/random.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

std::vector<Verdict> one_of_each() {
  Verdict closing = unverifiable(kPoolFlow, 9, Reason::kTapBlind);
  closing.open_ended = closing.dates_unknown = true;
  closing.intact = false;
  closing.where = "ids";
  Verdict first = clean(2, 0);
  first.connection = Connection{.src = {0x20, 1}, .dest = {0x20, 2}, .proto = 6, .family = 6};
  first.policy_drops = 3;
  first.policy_sends = 1;
  first.policy_changes = 40;
  first.silenced = 9;
  first.dark_head = {2, 70'000};
  first.dark_tail = {10, 1'200'000};
  first.carried_by_neighbour = true;
  first.dropped_by = "firewall";
  Verdict ranged = tampered(3, 7, Kind::kDrop);
  ranged.blocks_before = 2;
  ranged.blocks_after = 1;
  ranged.findings[0].others = {{Kind::kModify, "ids"}, {Kind::kReroute, "ids>exit"}};
  ranged.findings[0].explained_by = 5;
  ranged.policy_drops = 1;
  Verdict summed = tampered(3, 4, Kind::kReroute);
  summed.findings.push_back({Kind::kInject, 900, "", std::nullopt});
  summed.findings.push_back({.packets = 3, .where = "ids>exit", .congestion = true});
  summed.findings.push_back({.kind = Kind::kInject, .packets = 2, .where = "ids>exit", .switched = true});
  const Verdict extreme{.log = UINT64_MAX,
                        .flow = UINT64_MAX,
                        .block = UINT64_MAX,
                        .packets = UINT32_MAX,
                        .first_time = kForever / 1000 * 1000,
                        .last_time = -kSecond,
                        .settings_version = UINT32_MAX};
  return {first, closing, extreme, summed, first, ranged, clean(2, 1), Verdict{}};
}

TEST(Page, KeepsEveryField) { EXPECT_EQ(*decode_page(encode_page(one_of_each())), one_of_each()); }

TEST(Page, OfNoVerdictsIsEmpty) {
  EXPECT_EQ(encode_page({}), "");
  EXPECT_TRUE(decode_page("")->empty());
}

TEST(Page, OfAnotherVersionIsRefused) {
  std::string page = encode_page(one_of_each());
  page[0] = kPageVersion + 1;
  EXPECT_FALSE(decode_page(page));
}

TEST(Page, OfVersion1IsRead) {
  const std::string page{1, 0x08, 4, 6, 30, 2, 8, 5, 0};
  const Verdict expected{.flow = 2,
                         .block = 3,
                         .packets = 30,
                         .first_time = kMicrosecond,
                         .last_time = 5 * kMicrosecond,
                         .policy_drops = 5,
                         .outcome = Outcome::kClean};
  EXPECT_EQ(PageReader(page).version(), 1);
  EXPECT_EQ(*decode_page(page), std::vector{expected});
  EXPECT_EQ(encode_page({&expected, 1}).substr(1), page.substr(1));
}

TEST(Page, NamesAFunctionThatKeepsDroppingOnce) {
  Verdict blocked = clean(2, 1);
  blocked.policy_drops = 1;
  blocked.dropped_by = "firewall";
  PageContext context;
  EXPECT_NE(encode_page({&blocked, 1}, context).find("firewall"), std::string::npos);
  const std::string stored = pack(context);
  const std::string next = encode_page({&blocked, 1}, context);
  EXPECT_EQ(next.find("firewall"), std::string::npos);
  Verdict read;
  ASSERT_TRUE(PageReader(next, unpack_context(stored)).next(read));
  EXPECT_EQ(read, blocked);
}

TEST(Page, CutShortYieldsNoVerdictThatWasNotWritten) {
  const std::vector<Verdict> verdicts = one_of_each();
  const std::string page = encode_page(verdicts);
  for (size_t size = 0; size < page.size(); ++size) {
    const auto read = decode_page(std::string_view(page).substr(0, size));
    EXPECT_TRUE(!read || std::equal(read->begin(), read->end(), verdicts.begin())) << size;
  }
}

TEST(Page, ThatIsDamagedIsRefusedOrCanBeStored) {
  lab::Random random(1);
  Ledger ledger;
  ledger.append({});
  uint64_t stored = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    std::string page = encode_page(one_of_each());
    page[random.below(page.size())] = static_cast<char>(random.bits());
    pb::LedgerCommand command = ledger.append_command({});
    command.mutable_writes(0)->mutable_append()->set_page(page);
    const auto verdicts = decode_page(page);
    EXPECT_EQ(ledger.write(command).refusal().empty(), static_cast<bool>(verdicts));
    stored += verdicts ? verdicts->size() : 0;
    ledger.machine().reload();
  }
  EXPECT_EQ(ledger.machine().chain(kChain).next_sequence(), stored);
}

// Counts keys, values, and the 11 bytes that RocksDB adds to a row.
double bytes_a_verdict(size_t flows, uint64_t rounds) {
  Ledger ledger{Layout()};
  for (uint64_t round = 0; round < rounds; ++round) {
    std::vector<Verdict> batch;
    for (uint64_t flow = 0; flow < flows; ++flow) {
      batch.push_back(clean(flow, round));
      batch.back().first_time += static_cast<Nanos>(lab::scramble(flow, round) % 20'000) * kMicrosecond;
      if (flow >= kFirstOwnFlow && round == 0) batch.back().connection = connection_of(flow);
    }
    ledger.append(batch);
  }
  size_t bytes = 0;
  EXPECT_TRUE(ledger.store().scan(
      "", "", [&](auto key, auto value) { return bytes += key.size() + value.size() + 11; }));
  return static_cast<double>(bytes) / static_cast<double>(flows * rounds);
}

TEST(Storage, TakesAtMost16BytesACleanVerdictOnASlowChain) { EXPECT_LE(bytes_a_verdict(1, 10'000), 16); }
TEST(Storage, TakesAtMost16BytesACleanVerdictOnABusyChain) { EXPECT_LE(bytes_a_verdict(1'000, 200), 16); }

}  // namespace
}  // namespace cw::ledger::test
