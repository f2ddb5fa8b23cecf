#include "ledger/incidents.h"

#include "ledger/incident_writer.h"
#include "ledger/severity.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

Verdict gap(uint64_t second, Reason reason = Reason::kTaggerRestarted) {
  Verdict verdict = unverifiable(kPoolFlow, second, reason);
  verdict.packets = 0;
  verdict.intact = false;
  verdict.open_ended = reason == Reason::kTaggerRestarted;
  return verdict;
}

Verdict blocked(uint64_t block) {
  Verdict verdict = clean(kPoolFlow, block);
  verdict.policy_drops = verdict.packets;
  verdict.dropped_by = "firewall";
  return verdict;
}

class Incidents : public testing::Test, public Ledger {
 protected:
  pb::IncidentList read(uint64_t after = 0, uint32_t limit = 1000, bool newest = false) {
    pb::IncidentQuery query;
    query.add_chains(kChain);
    query.add_chains(kChain + 1);
    query.set_after(after);
    query.set_limit(limit);
    query.set_newest(newest);
    return *read_incidents(machine(), query, 0);
  }
};

TEST_F(Incidents, ConsecutiveTamperedBlocksAreOne) {
  append({clean(2, 40), tampered(2, 41)});
  append({tampered(2, 42), clean(3, 42), tampered(2, 43)});
  const pb::IncidentList list = read();
  ASSERT_EQ(list.incidents_size(), 1);
  const pb::Incident& incident = list.incidents(0);
  EXPECT_EQ(incident.first_block(), 41);
  EXPECT_EQ(incident.last_block(), 43);
  EXPECT_EQ(incident.packets(), 75);
  ASSERT_EQ(incident.findings_size(), 1);
  EXPECT_EQ(incident.findings(0).packets(), 6);
  EXPECT_DOUBLE_EQ(chain_drop_rate(incident), 4.0 / 75);  // At block 42, which is the worst.
}

class IncidentsOfManyChains : public Incidents {
 protected:
  static constexpr ChainId kChains = 4000;

  // Each chain has two, in another order than that of the chains.
  IncidentsOfManyChains() {
    for (ChainId i = 0; i < 2 * kChains; ++i) append({tampered(2, i)}, 1 + i * 7 % kChains);
    for (ChainId id = 1; id <= kChains; ++id) query.add_chains(id);
    query.set_limit(500);
  }

  // Between its steps `meanwhile` runs.
  pb::IncidentList search(const std::function<void()>& meanwhile = [] {}) {
    IncidentSearch search(query, 0);
    while (search.left() > 0) {
      store().seeks = 0;
      search.step(machine());
      EXPECT_LE(store().seeks, 256);
      meanwhile();
    }
    store().seeks = 0;
    const pb::IncidentList list = *search.answer(machine(), 0);
    EXPECT_LE(store().seeks, 2 * query.limit() + 256);
    return list;
  }

  pb::IncidentQuery query;
};

TEST_F(IncidentsOfManyChains, AreReadInShortStepsInEitherDirection) {
  for (const bool newest : {false, true}) {
    query.set_newest(newest);
    query.set_after(0);
    uint64_t read = 0;
    for (bool more = true; more;) {
      const pb::IncidentList list = search();
      for (const pb::Incident& incident : list.incidents()) {
        ASSERT_EQ(incident.position(), newest ? 2 * kChains - read : read + 1);
        ++read;
      }
      newest ? query.set_through(list.earlier()) : query.set_after(list.position());
      more = list.more();
    }
    EXPECT_EQ(read, 2 * kChains);
  }
}

TEST_F(IncidentsOfManyChains, ThatAreSavedDuringASearchAreInItsAnswer) {
  query.set_after(kChains + 3600);
  uint64_t added = 0;
  const pb::IncidentList list = search([&] { append({tampered(3, 2 * kChains)}, ++added); });
  EXPECT_GT(added, 1);
  EXPECT_EQ(list.incidents_size(), 400 + added);
}

TEST_F(IncidentsOfManyChains, ThatTheAskerHasNotHeardOfHoldItBackAtLittleCost) {
  query.mutable_chains()->Truncate(1);
  query.set_known_through(1);
  query.set_limit(1);
  const pb::IncidentList list = search();
  EXPECT_TRUE(list.held_back());
  EXPECT_EQ(list.position(), 0);
}

// A verifier saves minutes of verdicts at once after an outage of the ledgers.
TEST_F(Incidents, ADropIsRatedByTheTrafficOfItsOwnTime) {
  append({clean(2, 0), tampered(2, 1), clean(2, 2), clean(2, 70), clean(2, 140)});
  EXPECT_DOUBLE_EQ(chain_drop_rate(read().incidents(0)), 2.0 / 50);
  EXPECT_EQ(machine().chain(kChain).head().latest().heavy_drop(), tampered(2, 1).last_time);
}

TEST_F(Incidents, ADropKeepsItsWorstRateThroughTheLightLossThatFollows) {
  append({tampered(2, 0)});
  for (uint64_t block = 1; block < 200; ++block) {
    Verdict light = tampered(2, block);
    light.packets = 100'000;
    append({light});
  }
  ASSERT_EQ(read().incidents_size(), 1);
  EXPECT_DOUBLE_EQ(chain_drop_rate(read().incidents(0)), 2.0 / 25);
  EXPECT_EQ(machine().chain(kChain).head().latest().heavy_drop(), tampered(2, 0).last_time);
}

TEST_F(Incidents, ABypassAmongDropsHasItsOwn) {
  Verdict both = tampered(0, 1);
  both.findings.push_back({Kind::kReroute, 1, "ids", connection_of(9), {{Kind::kInject, "ids>exit"}}});
  append({both, tampered(0, 2), tampered(0, 3, Kind::kReroute)});
  std::vector<std::tuple<IncidentType, uint64_t, uint64_t, uint32_t, int>> found;
  for (const pb::IncidentList list = read(); const pb::Incident& each : list.incidents()) {
    found.emplace_back(type_of(each), each.first_block(), each.last_block(), each.part(),
                       each.findings(0).others_size());
  }
  EXPECT_THAT(found, testing::UnorderedElementsAre(std::tuple(IncidentType::kDrop, 1, 2, 0, 0),
                                                   std::tuple(IncidentType::kTampering, 1, 1, 1, 1),
                                                   std::tuple(IncidentType::kTampering, 3, 3, 0, 0)));
}

TEST_F(Incidents, AStoredPageOfVersionOneMakesTheIncidentsThatItAlwaysDid) {
  pb::ChainHead head;
  pb::LedgerMeta meta;
  raft::Batch changes;
  IncidentWriter writer(kChain, head, meta, changes, 1, std::nullopt);
  for (const Verdict& verdict : {tampered(2, 1), tampered(2, 2, Kind::kReroute), gap(100)})
    writer.add(verdict, 0);
  writer.finish();
  EXPECT_EQ(meta.incidents(), 2);
}

TEST_F(Incidents, ARestartRaisesOneOnlyWhereThereIsTraffic) {
  append({gap(5)}, kChain + 1);
  append({clean(2, 0), gap(100), gap(200, Reason::kTapBlind)});
  append({clean(2, 300)});
  EXPECT_EQ(read().incidents_size(), 0);
  append({gap(302)});
  EXPECT_EQ(read().incidents_size(), 1);
  append({gap(900)});  // The tagger was dead for long, and traffic is back at once.
  append({clean(2, 901)});
  EXPECT_EQ(read().incidents_size(), 2);
}

TEST_F(Incidents, APointThatIsNotWatchedRaisesOneOnAnIdleChain) {
  const auto record = [&](const char* where, uint64_t second) {
    Verdict verdict = gap(second, Reason::kTapBlind);
    verdict.flow = kStrayFlow;
    verdict.where = where;
    verdict.first_time = verdict.last_time - kSecond;
    append({verdict});
    return read().incidents_size();
  };
  EXPECT_EQ(record("exit", 100), 0);  // A restart leaves the same.
  EXPECT_EQ(record("exit", 101), 1);
  EXPECT_EQ(record("firewall", 500), 2);
}

TEST_F(Incidents, AnExcusedBlockRaisesOneEvenOnAnIdleChain) {
  for (const Reason reason : {Reason::kTapOverflow, Reason::kTapBlind}) {
    Verdict excused = unverifiable(0, reason == Reason::kTapBlind ? 500 : 100, reason);
    excused.intact = false;
    excused.where = "exit";
    append({excused});
    const pb::Incident incident = read(0, 1, true).incidents(0);
    EXPECT_EQ(incident.reason(), static_cast<uint32_t>(reason));
    EXPECT_EQ(machine().chain(kChain).head().latest().contents_unknown(), excused.last_time);
  }
}

TEST_F(Incidents, AFunctionThatSuddenlyDropsEverythingIsNamed) {
  append({blocked(0), blocked(1), blocked(2), blocked(3)});  // It never passed anything.
  append({clean(0, 4), blocked(5), clean(0, 6), blocked(7), blocked(8)});
  EXPECT_EQ(read().incidents_size(), 0);
  append({blocked(9)});
  append({blocked(10), clean(0, 11), blocked(12)});
  const pb::IncidentList list = read();
  ASSERT_EQ(list.incidents_size(), 1);
  EXPECT_EQ(type_of(list.incidents(0)), IncidentType::kBlackout);
  EXPECT_EQ(list.incidents(0).where(), "firewall");
  EXPECT_EQ(list.incidents(0).packets(), 100);
}

TEST_F(Incidents, LossOnTheWayAndAFunctionsOwnPacketsHideNoBlackout) {
  Verdict lossy = tampered(kPoolFlow, 2);
  lossy.policy_drops = lossy.packets - 2;
  Verdict silent = tampered(kPoolFlow, 3);
  silent.reason = Reason::kFunctionSilent;
  silent.where = "firewall";
  silent.silenced = silent.packets - 2;
  Verdict lost = tampered(2, 3);
  lost.packets = 2;
  append({clean(0, 0), blocked(1), lossy, silent, lost, unverifiable(kStrayFlow, 3), blocked(4)});
  const pb::Incident& blackout = machine().chain(kChain).head().blackout();
  EXPECT_FALSE(blackout.withheld());
  EXPECT_EQ(blackout.packets(), 100);
}

TEST_F(Incidents, ABlackoutNamesTheFunctionThatStoppedWhatHadPassed) {
  const auto by_ips = [](uint64_t block) {
    Verdict verdict = blocked(block);
    verdict.flow = 2;
    verdict.dropped_by = "ips";
    return verdict;
  };
  append({clean(2, 0), blocked(0), by_ips(1), blocked(1), by_ips(2), blocked(2)});
  Verdict recovering = blocked(3);  // The other function is both the first to block and the last.
  recovering.policy_drops = 3;
  recovering.dark_head = {3, 100'000};
  append({recovering, clean(2, 4)});
  const pb::IncidentList list = read();
  ASSERT_EQ(list.incidents_size(), 1);
  EXPECT_EQ(list.incidents(0).where(), "ips");
  EXPECT_EQ(list.incidents(0).last_time() - list.incidents(0).first_time(), 2100 * kMillisecond);
}

TEST_F(Incidents, PagesOfVersion2MakeTheBlackoutsThatTheyDid) {
  append({clean(0, 0)});
  pb::LedgerCommand command =
      append_command({blocked(1), unverifiable(kStrayFlow, 1), blocked(2), blocked(3)});
  command.mutable_writes(0)->mutable_append()->mutable_page()->at(0) = 2;
  write(command);
  EXPECT_EQ(machine().chain(kChain).head().blackout().packets(), 50);
}

TEST_F(Incidents, AChainThatLostTheLogsOfBothEndsIsNotKnownToHaveBeenIdle) {
  Verdict exit = gap(100, Reason::kTapBlind);
  exit.where = "exit";
  append({exit});
  EXPECT_EQ(read().incidents_size(), 0);
  append({gap(101)});
  EXPECT_EQ(read().incidents_size(), 2);
}

TEST_F(Incidents, AFilteredReadGoesOnPastAnyNumberOfOthers) {
  append({tampered(2, 0, Kind::kModify)}, kChain + 1);
  append({tampered(2, 0, Kind::kModify)});
  std::vector<Verdict> drops(5000);
  for (uint64_t block = 0; block < drops.size(); ++block) drops[block] = tampered(3, 2 * block);
  append(drops);
  pb::IncidentQuery query;
  query.add_chains(kChain);
  query.add_chains(kChain + 1);
  query.set_newest(true);
  query.set_limit(5);
  query.mutable_filter()->set_types(bit_of(IncidentType::kTampering));
  std::vector<ChainId> chains;
  int reads = 0;
  for (bool more = true; more; ++reads) {
    const pb::IncidentList list = *read_incidents(machine(), query, 0);
    for (const pb::Incident& incident : list.incidents()) chains.push_back(incident.chain());
    query.set_through(list.earlier());
    more = list.more();
  }
  EXPECT_THAT(chains, testing::ElementsAre(kChain, kChain + 1));
  EXPECT_EQ(reads, 3);

  query.clear_through();
  query.mutable_filter()->set_since(kStart + 60 * kSecond);
  EXPECT_FALSE(read_incidents(machine(), query, 0)->more());
}

TEST_F(Incidents, AnIdleChainHasNoRecentPackets) {
  append({clean(2, 0)});
  pb::SummaryQuery query;
  query.add_chains(kChain);
  for (const auto& [seconds, packets] : {std::pair(1, 25), {61, 25}, {121, 0}}) {
    query.set_wall(kStart + seconds * kSecond);
    EXPECT_EQ(read_summaries(machine(), query, 0)->chains(0).recent().clean(), packets) << seconds;
  }
}

TEST_F(Incidents, ACleanBlockEndsOne) {
  append({tampered(2, 1), clean(2, 2), tampered(2, 3)});
  EXPECT_EQ(read().incidents_size(), 2);
}

TEST_F(Incidents, OneThatGrowsComesAgainAfterTheCursor) {
  append({tampered(2, 1)});
  const pb::IncidentList first = read();
  EXPECT_EQ(read(first.position()).incidents_size(), 0);
  append({tampered(2, 2)});
  const pb::IncidentList second = read(first.position());
  ASSERT_EQ(second.incidents_size(), 1);
  EXPECT_EQ(second.incidents(0).first_sequence(), first.incidents(0).first_sequence());
  EXPECT_EQ(second.incidents(0).last_block(), 2);
}

TEST_F(Incidents, LostCoverageIsOneForEachCause) {
  for (uint64_t block = 0; block < 20; ++block) {
    append({unverifiable(2, block), unverifiable(3, block), unverifiable(4, block, Reason::kTapBlind)});
  }
  const pb::IncidentList list = read();
  ASSERT_EQ(list.incidents_size(), 2);
  EXPECT_EQ(list.incidents(0).blocks() + list.incidents(1).blocks(), 60);
}

TEST_F(Incidents, AFloodOfTamperedFlowsMakesFewAndLosesNoBlock) {
  std::vector<Verdict> flood;
  for (uint64_t flow = 2; flow < 1002; ++flow) flood.push_back(tampered(flow, 0));
  append(flood);
  const pb::IncidentList list = read();
  EXPECT_EQ(list.incidents_size(), kMaxOpenFlowIncidents + 1);
  uint64_t blocks = 0;
  for (const pb::Incident& incident : list.incidents()) {
    blocks += incident.blocks();
    EXPECT_LE(incident.findings_size(), kMaxIncidentFindings + 1);
  }
  EXPECT_EQ(blocks, 1000);
}

TEST_F(Incidents, PagesOfSeveralChainsHaveNoGapOrRepeat) {
  for (uint64_t i = 0; i < 30; ++i) append({tampered(2, 2 * i)}, kChain + i % 3);
  std::vector<uint64_t> blocks;
  pb::IncidentList page;
  do {
    page = read(page.position(), 3);
    for (const pb::Incident& incident : page.incidents()) blocks.push_back(incident.first_block());
  } while (page.more());
  EXPECT_EQ(blocks.size(), 20);
  EXPECT_EQ(std::ranges::adjacent_find(blocks, std::greater_equal()), blocks.end());
  EXPECT_EQ(read(0, 1, true).incidents(0).first_block(), blocks.back());
}

TEST_F(Incidents, AReadOfExpiredOnesSaysSo) {
  append({tampered(2, 1)});
  const uint64_t position = read().position();
  for (int i = 0; i < 10; ++i) tick(5 * kSecond, kSecond);
  EXPECT_TRUE(read().expired());
  EXPECT_EQ(read().incidents_size(), 0);
  EXPECT_FALSE(read(position).expired());
}

TEST(Cursors, PlainOnesAreTakenForAWeekAfterAnUpgradeAndThoseGivenByThenForGood) {
  Ledger ledger;
  const auto takes = [&](uint64_t position) {
    pb::IncidentQuery query;
    query.set_after(position);
    query.set_plain(position);
    return static_cast<bool>(read_incidents(ledger.machine(), query, 0));
  };
  const auto pass_days = [&](int days) {
    pb::LedgerCommand tick;
    tick.set_format(kFormat);
    tick.mutable_tick()->set_elapsed(kLongestTick);
    tick.mutable_tick()->set_seals_cursors(true);
    for (Nanos left = kSecond * 86'400 * days; left > 0; left -= kLongestTick) ledger.apply(tick);
  };
  ledger.tick(kSecond, 0);
  ledger.append({tampered(2, 0)});
  pass_days(6);
  ledger.append({tampered(3, 0)});
  EXPECT_TRUE(takes(2));
  pass_days(2);
  ledger.append({tampered(4, 0)});
  EXPECT_TRUE(takes(2));
  EXPECT_FALSE(takes(3));
}

TEST(IncidentTimes, BeginWhenThePacketsCameToAStalledTagger) {
  Ledger ledger;
  Verdict verdict = tampered(2, 5);
  verdict.waits = {3'000'000, 3'000'000};
  ledger.append({verdict});
  EXPECT_EQ(ledger.machine().chain(kChain).head().open_incidents(0).first_time(), kStart + 2 * kSecond);
}

}  // namespace
}  // namespace cw::ledger::test
