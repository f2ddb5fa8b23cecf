#include "setup/recovery/restore.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <fstream>
#include <ranges>

#include "net/certificate.h"
#include "os/clock.h"
#include "os/files.h"
#include "os/temp_folder.h"
#include "raft/layout.h"
#include "raft/log.h"
#include "raft/seed.h"
#include "setup/founding.h"
#include "setup/gateway_list.h"
#include "setup/owner.h"
#include "setup/recovery/liveness.h"
#include "setup/setup.h"
#include "tests/ledger/fixture.h"
#include "tests/store/small_disk.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

raft::pb::Chunk piece(uint64_t number, bool last, uint64_t index) {
  raft::pb::Chunk chunk;
  chunk.set_number(number);
  chunk.set_last(last);
  chunk.mutable_position()->set_index(index);
  return chunk;
}

// A cluster whose three ledger nodes have made their stores in the set-up folder, and never run.
class RestoreTest : public testing::Test {
 protected:
  RestoreTest() {
    settings_.tenants = {"acme"};
    settings_.replicas = 3;
    settings_.groups = 1;
    for (const char* host : {"a", "b", "c", "d"})
      settings_.nodes.push_back(make_node(std::string("ledger-") + host, Role::kLedger, host, 7000));
    EXPECT_TRUE(set_up(settings_));
    for (const NodeSettings& node : settings_.nodes) EXPECT_TRUE(open_store(data_, node.name, 0));
  }

  Result<Restored> restore_from(const std::vector<std::string>& nodes, const Settings& into,
                                bool force = false) {
    const auto gather = [&](Salvage& salvage) {
      Status status;
      for (const std::string& node : nodes) status = status ? salvage.add_store(data_.store(node)) : status;
      return status;
    };
    return restore(into, gather, force);
  }

  Result<Restored> restore_in_place() { return restore_from(all_, settings_); }

  Status salvage(const std::vector<std::pair<raft::GroupId, raft::pb::Chunk>>& pieces) {
    const fs::path path = folder_.path() / fmt::format("backup-{}", ++backups_);
    BackupWriter file;
    EXPECT_TRUE(file.open(path, 1));
    for (const auto& [group, chunk] : pieces) EXPECT_TRUE(file.add(group, chunk));
    BackupReader reader;
    EXPECT_TRUE(file.finish() && reader.open(path));
    return Salvage().add_backup(reader);
  }

  // From a backup that has the cluster's first settings, as `edit` leaves them, and the ledger as group 1.
  Result<Restored> restore_backup(
      ledger::test::Ledger& ledger, Nanos made_at,
      const std::function<void(control::ClusterState&)>& edit = [](auto&) {}) {
    Salvage first;
    control::ClusterState state;
    raft::MemoryStore rows;
    EXPECT_TRUE(first.add_store(data_.store("ledger-a")) && first.choose() && first.load_state(state, rows));
    edit(state);
    raft::Batch changes;
    state.flush(changes);
    const fs::path path = folder_.path() / fmt::format("backup-{}", ++backups_);
    BackupWriter file;
    const ChunkVisitor add = std::bind_front(&BackupWriter::add, &file);
    BackupReader reader;
    EXPECT_TRUE(rows.write(changes) && file.open(path, made_at) && visit_rows(rows, 0, add) &&
                visit_rows(ledger.store(), 1, add) && file.finish() && reader.open(path));
    return restore(settings_, [&](Salvage& salvage) { return salvage.add_backup(reader); }, false);
  }

  // `cp -r`, as the manual says.
  void install(const Settings& cluster) {
    const io::TempFolder bundles;
    ASSERT_TRUE(write_bundles(cluster, bundles.path()));
    fs::copy(bundles.path() / "a", machine_.root,
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

  // As a node saves it. An earlier release's names no cluster.
  void write_cache(const std::string& node, const std::string& cluster) {
    pb::SyncUpdate cache;
    cache.set_format(1);
    cache.set_cluster(cluster);
    ASSERT_TRUE(io::write_file(machine_.cache(node), cache.SerializeAsString()));
  }

  Settings another_cluster() {
    Settings other = settings_;
    other.data.root = folder_.path() / "other";
    EXPECT_TRUE(set_up(other));
    return other;
  }

  uint64_t incarnation(const std::string& node) {
    return io::read_certificate(data_.identity(node))->identity.incarnation();
  }

  io::TempFolder folder_;
  Settings settings_{.data = {folder_.path() / "data"}};
  const DataFolder& data_ = settings_.data;
  const std::vector<std::string> all_{"ledger-a", "ledger-b", "ledger-c", "ledger-d"};
  const DataFolder machine_{folder_.path() / "machine"};
  int backups_ = 0;
};

TEST_F(RestoreTest, ABackupCountsOnlyWithAWholeLastCopyOfEachGroup) {
  EXPECT_TRUE(salvage({{0, piece(0, false, 10)}, {0, piece(0, false, 20)}, {0, piece(1, true, 20)}}));
  EXPECT_THAT(salvage({{0, piece(0, false, 10)}}).error().message, HasSubstr("no whole copy of group 0"));
  EXPECT_FALSE(salvage({{0, piece(0, false, 10)}, {0, piece(1, true, 20)}}));
  EXPECT_FALSE(salvage({{0, piece(0, true, 10)}, {2, piece(0, true, 10)}}));
  EXPECT_FALSE(salvage({}));
}

TEST_F(RestoreTest, ReplacesEverySecretAndKeepsTheFormerOnes) {
  std::map<fs::path, std::string> before;
  for (const fs::path& secret : {data_.authority_key(), data_.operator_token(), data_.tenant_token("acme")})
    before[secret] = *io::read_file(secret);
  const auto restored = restore_in_place();
  ASSERT_TRUE(restored) << restored.error().message;
  for (const auto& [secret, was] : before) {
    EXPECT_NE(*io::read_file(secret), was);
    EXPECT_EQ(*io::read_file(*restored->kept / relative(secret, data_.root)), was);
  }
  EXPECT_FALSE(founding_changed(settings_));
  ASSERT_TRUE(set_up(settings_, Reissue::kAuthority));
  EXPECT_EQ(incarnation("ledger-a"), restored->restore.stamp());
}

TEST_F(RestoreTest, AStoreIsSetAsideOnlyByALaterCertificateAndNeverServesAnEarlierOne) {
  const uint64_t stamp = restore_in_place()->restore.stamp();
  EXPECT_EQ(*incarnation_of(**open_store(data_, "ledger-a", 0)), 0);
  {
    const auto store = open_store(data_, "ledger-a", stamp);
    EXPECT_EQ(*incarnation_of(**store), stamp);
    EXPECT_THAT(*raft::layout::list_groups(**store), testing::Contains(0));
  }
  EXPECT_TRUE(exists(data_.store("ledger-a") += fmt::format(".before-{}/CURRENT", stamp)));
  EXPECT_FALSE(exists(data_.seed("ledger-a")) || exists(data_.import("ledger-a", 0)));
  EXPECT_THAT(open_store(data_, "ledger-a", 0).error().message, HasSubstr("later restore"));
}

// The leader that applied it and said so is lost.
TEST_F(RestoreTest, U47_KeepsAVerdictThatIsOnlyInOneFollowersLog) {
  ledger::test::Ledger ledger;
  ledger.write(ledger.claim_command(1, 1));
  raft::pb::Entry confirmed;
  confirmed.set_term(2);
  confirmed.set_command(ledger.append_command({ledger::test::clean(0, 0)}).SerializeAsString());
  for (const std::string& node : all_ | std::views::reverse) {
    const auto store = open_store(data_, node, 0);
    raft::Log log(**store, 1, {});
    if (!log.load() || log.last() == 0) continue;
    log.put(log.last() + 1, confirmed);
    log.set_term(2);
    ASSERT_TRUE((*store)->sync());
    break;
  }
  const uint64_t stamp = restore_in_place()->restore.stamp();
  int founders = 0;
  for (const std::string& node : all_) {
    const auto store = open_store(data_, node, stamp);
    raft::Log log(**store, 1, {});
    if (!log.load() || log.last() == 0) continue;
    EXPECT_TRUE(log.read(log.base() + 1, log.last(), [&](raft::Index, const raft::pb::Entry& entry) {
      founders += entry.command() == confirmed.command() ? 1 : 0;
    }));
  }
  EXPECT_EQ(founders, 3);
}

TEST_F(RestoreTest, ABundleThatWasCopiedInPartFoundsNothingAndSetsNothingAside) {
  const uint64_t stamp = restore_in_place()->restore.stamp();
  fs::resize_file(data_.import("ledger-a", 0), 100);
  EXPECT_THAT(open_store(data_, "ledger-a", stamp).error().message, HasSubstr("copy this machine's bundle"));
  EXPECT_TRUE(open_store(data_, "ledger-a", 0));
}

TEST_F(RestoreTest, ALateFoundersFirstBundleFoundsNothingInALaterIncarnation) {
  const Settings other = another_cluster();
  EXPECT_THAT(*raft::layout::list_groups(**open_store(other.data, "ledger-a", 7)), testing::IsEmpty());
}

TEST_F(RestoreTest, RefusesAndChangesNothing) {
  const std::string token = *io::read_file(data_.operator_token());
  EXPECT_THAT(restore_from({}, settings_).error().message, HasSubstr("no copy of group 0"));
  EXPECT_THAT(restore_from({"nobody"}, settings_).error().message, HasSubstr("not a ledger node's"));
  EXPECT_THAT(restore_from({"ledger-c"}, settings_).error().message, HasSubstr("no copy of group 1"));
  {
    const auto running = io::lock_file(data_.lock("ledger-b"));
    EXPECT_THAT(restore_in_place().error().message, HasSubstr("ledger-b is running"));
  }
  Settings other = another_cluster();
  ASSERT_TRUE(write_bundles(other, folder_.path() / "bundles"));
  EXPECT_THAT(restore_from(all_, other).error().message, HasSubstr("another cluster"));
  other.data.root = folder_.path() / "bundles/a";
  EXPECT_THAT(restore_from(all_, other).error().message, HasSubstr("one machine's bundle"));
  EXPECT_EQ(*io::read_file(data_.operator_token()), token);
  EXPECT_FALSE(exists(data_.restoring()));
  EXPECT_TRUE(restore_from({"ledger-c"}, settings_, true));
}

TEST_F(RestoreTest, OneThatWasKilledAmongItsRenamesIsFinishedByTheNextSetUp) {
  const auto restored = restore_in_place();
  const std::string token = *io::read_file(data_.operator_token());
  const DataFolder fresh{data_.restored()};
  fs::create_directory(fresh.root);
  fs::rename(data_.incarnation(), fresh.incarnation());
  fs::rename(data_.authority(), fresh.authority());
  fs::rename(data_.operator_token(), fresh.operator_token());
  fs::rename(DataFolder{*restored->kept}.operator_token(), data_.operator_token());

  ASSERT_TRUE(set_up(settings_, Reissue::kLedgers));
  EXPECT_EQ(*io::read_file(data_.operator_token()), token);
  EXPECT_EQ(incarnation("ledger-a"), restored->restore.stamp());
  EXPECT_TRUE(exists(data_.store("ledger-a")) && exists(data_.import("ledger-a", 0)));
  EXPECT_FALSE(exists(fresh.root));
}

TEST_F(RestoreTest, NeedsOnlyTheSettingsOfALostSetUpFolder) {
  Settings fresh = settings_;
  fresh.data.root = folder_.path() / "fresh";
  const auto restored = restore_from(all_, fresh);
  ASSERT_TRUE(restored && write_bundles(fresh, folder_.path() / "bundles"));
  EXPECT_TRUE(open_store({folder_.path() / "bundles/a"}, "ledger-a", restored->restore.stamp()));
  EXPECT_TRUE(exists(fresh.data.tenant_token("acme")));
}

TEST_F(RestoreTest, GivesNoCertificateToAServerThatThisFolderHasExpelled) {
  ASSERT_TRUE(bar_gateways(data_, {}, "a"));
  const auto restored = restore_in_place();
  EXPECT_THAT(restored->expelled, testing::ElementsAre("ledger-a"));
  EXPECT_FALSE(exists(data_.identity("ledger-a")) || exists(data_.seed("ledger-a")));
}

TEST_F(RestoreTest, H503_RefusesADamagedStoreAndLeavesItAlone) {
  ASSERT_TRUE(open_store(data_, "ledger-a", 0));  // Its log becomes a table.
  for (const fs::path& file : fs::directory_iterator(data_.store("ledger-a"))) {
    if (file.extension() == ".sst") fs::remove(file);
  }
  EXPECT_THAT(restore_from(all_, settings_, true).error().message, HasSubstr("ledger-a/store is damaged"));
  EXPECT_FALSE(exists(data_.store("ledger-a") += ".corrupt"));
}

TEST_F(RestoreTest, H1113_NamesEveryDoubtThatForceWouldOverrule) {
  for (const fs::path& file : fs::directory_iterator(data_.store("ledger-c"))) {
    if (file.extension() == ".log") std::ofstream(file, std::ios::app) << std::string(70'000, 'x');
  }
  EXPECT_THAT(restore_from({"ledger-c"}, settings_).error().message,
              testing::AllOf(HasSubstr("has a bad record"), HasSubstr("no copy of group 1")));
  EXPECT_EQ(restore_from({"ledger-c"}, settings_, true)->overruled.size(), 2);
}

TEST_F(RestoreTest, RefusesAnotherClustersStoreThatHasOnlyVerdicts) {
  const Settings other = another_cluster();
  ASSERT_TRUE(open_store(other.data, "ledger-d", 0));
  fs::remove_all(data_.store("ledger-d"));
  fs::rename(other.data.store("ledger-d"), data_.store("ledger-d"));
  EXPECT_THAT(restore_in_place().error().message, HasSubstr("of another cluster"));
  EXPECT_THAT(open_store(data_, "ledger-d", 0).error().message, HasSubstr("another cluster's store"));
}

TEST(Liveness, P24_JudgesAPortByTheAddressesThatCanBeReached) {
  using boost::asio::ip::address_v4;
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  const tcp::endpoint any_port(address_v4::loopback(), 0);
  const tcp::socket closed(context, any_port);
  const tcp::acceptor open(context, any_port);
  const tcp::endpoint unusable(address_v4::broadcast(), 1);  // The kernel sends nothing there.
  const PortStates states =
      try_endpoints({{"stopped", {closed.local_endpoint(), unusable}},
                     {"running", {closed.local_endpoint(), open.local_endpoint(), unusable}},
                     {"unknown", {unusable}}});
  EXPECT_EQ(states.at("stopped"), PortState::kClosed);
  EXPECT_EQ(states.at("running"), PortState::kOpen);
  EXPECT_EQ(states.at("unknown"), PortState::kSilent);
}

TEST_F(RestoreTest, H1101_TakesOnlyClosedPortsForAClusterThatIsDown) {
  const auto check = [&](const std::set<std::string>& some, PortState state) {
    const Status down = check_ledgers_are_down(settings_, {"e:1", "f:1"}, [&](const auto& addresses) {
      PortStates states;
      for (const std::string& address : addresses)
        states[address] = some.contains(address) ? state : PortState::kClosed;
      return states;
    });
    return down ? "down" : down.error().message;
  };
  EXPECT_EQ(check({"a:7000"}, PortState::kOpen), "down");
  EXPECT_THAT(check({"a:7000", "e:1"}, PortState::kOpen), HasSubstr("still run at a:7000, e:1"));
  EXPECT_THAT(check({"a:7000", "b:7000"}, PortState::kSilent), HasSubstr("may still work"));
  settings_.data.root = folder_.path() / "drill";
  EXPECT_EQ(check({"e:1", "f:1"}, PortState::kOpen), "down");
  EXPECT_EQ(check({"a:7000", "b:7000"}, PortState::kSilent), "down");
}

TEST_F(RestoreTest, H603_H604_H609_ANodeUsesNothingThatAnotherClusterLeft) {
  install(another_cluster());
  ASSERT_TRUE(claim_state(machine_, "ledger-a") && open_store(machine_, "ledger-a", 0));
  ASSERT_TRUE(io::write_file(machine_.cache("ledger-a"), "x") &&
              io::write_file(machine_.pulse("ledger-a"), "x"));
  const std::string kept = ".of-" + owner_of(machine_).substr(0, 8);
  forget_seeds(data_);
  install(settings_);
  ASSERT_TRUE(claim_state(machine_, "ledger-a"));
  for (fs::path file : {machine_.cache("ledger-a"), machine_.pulse("ledger-a"), machine_.store("ledger-a")}) {
    EXPECT_FALSE(exists(file)) << file;
    EXPECT_TRUE(exists(file += kept)) << file;
  }
}

TEST_F(RestoreTest, N2360_ANodeThatHadNoBundleSinceItsUpgradeGoesByItsCache) {
  const Settings other = another_cluster();
  write_cache("ledger-a", owner_of(other.data));
  fs::remove(other.data.owner());
  install(other);
  ASSERT_TRUE(claim_state(machine_, "ledger-a") && open_store(machine_, "ledger-a", 0));
  install(settings_);
  ASSERT_TRUE(claim_state(machine_, "ledger-a"));
  EXPECT_FALSE(exists(machine_.cache("ledger-a")) || exists(machine_.store("ledger-a")));
}

TEST_F(RestoreTest, H603_OnlyANodeThatAnEarlierReleaseSetUpAdoptsWhatSuchAReleaseLeft) {
  fs::remove(data_.owner());
  settings_.nodes.push_back(make_node("added", Role::kGateway, "a", 7600));
  ASSERT_TRUE(set_up(settings_) && set_up(settings_) && restore_in_place());
  install(settings_);
  for (const char* node : {"ledger-a", "added"}) {
    write_cache(node, "");
    ASSERT_TRUE(claim_state(machine_, node));
  }
  EXPECT_TRUE(exists(machine_.cache("ledger-a")));
  EXPECT_FALSE(exists(machine_.cache("added")));
}

TEST_F(RestoreTest, AnEarlierReleasesCacheOutlastsARestoreIntoANewFolder) {
  Settings fresh = settings_;
  fresh.data.root = folder_.path() / "fresh";
  ASSERT_TRUE(restore_from(all_, fresh));
  install(fresh);
  write_cache("ledger-a", "");
  EXPECT_TRUE(claim_state(machine_, "ledger-a") && exists(machine_.cache("ledger-a")));
}

TEST_F(RestoreTest, N2685_AndOneIntoAFolderWhereInitHasRun) {
  const Settings fresh = another_cluster();
  ASSERT_TRUE(restore_from(all_, fresh, true));
  install(fresh);
  write_cache("ledger-a", "");
  EXPECT_TRUE(claim_state(machine_, "ledger-a") && exists(machine_.cache("ledger-a")));
}

TEST_F(RestoreTest, N2361_AStoreThatIsRenamedBackAfterAWrongBundleStays) {
  install(settings_);
  ASSERT_TRUE(claim_state(machine_, "ledger-a") && open_store(machine_, "ledger-a", 0));
  install(another_cluster());
  ASSERT_TRUE(claim_state(machine_, "ledger-a"));
  install(settings_);
  fs::rename(machine_.store("ledger-a") += ".of-" + owner_of(data_).substr(0, 8), machine_.store("ledger-a"));
  EXPECT_TRUE(claim_state(machine_, "ledger-a") && exists(machine_.store("ledger-a")));
}

TEST_F(RestoreTest, H609_AnotherClustersSeedFoundsNothing) {
  install(another_cluster());
  forget_seeds(data_);
  install(settings_);
  EXPECT_THAT(*raft::layout::list_groups(**open_store(machine_, "ledger-a", 0)), testing::IsEmpty());
}

TEST_F(RestoreTest, ANodeKeepsItsStateThroughAnUpgradeANewAuthorityAndARestore) {
  const auto keeps_cache = [&] {
    install(settings_);
    return claim_state(machine_, "ledger-a") && exists(machine_.cache("ledger-a"));
  };
  ASSERT_TRUE(io::write_file(machine_.cache("ledger-a"), "x") && fs::remove(data_.owner()));
  EXPECT_TRUE(keeps_cache());
  EXPECT_TRUE(set_up(settings_) && keeps_cache());
  EXPECT_TRUE(set_up(settings_, Reissue::kAuthority) && keeps_cache());
  ASSERT_TRUE(restore_in_place());
  fs::copy_file(data_.authority(), machine_.authority(), fs::copy_options::overwrite_existing);
  EXPECT_THAT(claim_state(machine_, "ledger-a").error().message,
              HasSubstr("copy this machine's bundle again"));
  EXPECT_TRUE(keeps_cache());
}

TEST_F(RestoreTest, H1103_AnEarlierRestoresImportFoundsNothing) {
  ASSERT_TRUE(restore_in_place());
  const std::string earlier = *io::read_file(data_.import("ledger-a", 0));
  const uint64_t stamp = restore_in_place()->restore.stamp();
  ASSERT_TRUE(io::write_file(data_.import("ledger-a", 0), earlier));
  EXPECT_THAT(open_store(data_, "ledger-a", stamp).error().message, HasSubstr("is of another restore"));
}

TEST_F(RestoreTest, H1111_ASeedThatComesAfterAFirstStartIsUsed) {
  const uint64_t stamp = restore_in_place()->restore.stamp();
  ASSERT_TRUE(raft::write_blank(**open_store(machine_, "ledger-a", stamp), 0));
  install(settings_);
  const auto store = open_store(machine_, "ledger-a", stamp);
  EXPECT_TRUE(*raft::knows_history(**store, 0) && *raft::knows_history(**store, 1));
}

TEST_F(RestoreTest, H1114_AStoreThatReplacesADamagedOneIsOfTheSameIncarnation) {
  const uint64_t stamp = restore_in_place()->restore.stamp();
  const auto store = open_store(data_, "ledger-a", stamp);
  (*store)->condemn("a table is gone");
  ASSERT_TRUE((*store)->reopen());
  EXPECT_EQ(*incarnation_of(**store), stamp);
}

TEST_F(RestoreTest, H1116_ALedgerNodeWaitsOnAFullDisk) {
  io::with_small_disk([](const fs::path& disk) {
    ASSERT_TRUE(open_store({disk}, "ledger-a", 7));
    std::ofstream(disk / "ballast") << std::string(16 << 20, 'x');
    const auto store = open_store({disk}, "ledger-a", 7);
    ASSERT_TRUE(store);
    EXPECT_EQ((*store)->failure().error().code, Code::kLimit);
    fs::remove(disk / "ballast");
    EXPECT_TRUE((*store)->reopen());
  });
}

TEST_F(RestoreTest, H505_DatesTheLossByTheLedgersIfTheBackupsClockWasFast) {
  const Nanos now = io::wall_now();
  ledger::test::Ledger ledger;
  ledger.set_time(0, now);
  ledger.tick(0, 0);
  EXPECT_EQ(restore_backup(ledger, now + 3600 * kSecond)->restore.lost_from(), now);
}

TEST_F(RestoreTest, H1118_NewChainIdsPassThoseOfEveryGroup) {
  ledger::test::Ledger ledger;
  ledger.append({ledger::test::clean(0, 0)}, 50'000'000);
  EXPECT_GT(restore_backup(ledger, 1)->restore.first_chain(), 50'000'000);
}

TEST_F(RestoreTest, H507_NoLaterBundleHasAServerThatTheBackupHadExpelled) {
  ledger::test::Ledger ledger;
  ASSERT_TRUE(restore_backup(ledger, 1, [](control::ClusterState& state) {
    pb::Expulsion expulsion;
    expulsion.set_name("d");
    expulsion.set_whole_server(true);
    state.put(expulsion);
  }));
  ASSERT_TRUE(set_up(settings_) && write_bundles(settings_, machine_.root));
  EXPECT_TRUE(exists(machine_.root / "a"));
  EXPECT_FALSE(exists(machine_.root / "d"));
}

TEST_F(RestoreTest, H508_AClusterThatHadNoNameKnowsItsOwnStoresAfterARestore) {
  ledger::test::Ledger ledger;
  fs::remove(data_.cluster());
  const auto restored = restore_backup(ledger, 1, [](control::ClusterState& state) {
    pb::ClusterSettings settings = state.settings();
    settings.clear_export_key();
    state.put(settings);
  });
  ASSERT_TRUE(restored);
  EXPECT_NE(owner_of(data_), "");
  fs::remove_all(data_.store("ledger-a"));
  ASSERT_TRUE(open_store(data_, "ledger-a", restored->restore.stamp()));
  EXPECT_TRUE(restore_from({"ledger-a"}, settings_));
}

TEST_F(RestoreTest, N2051_ASetUpThatWasCutShortErasesNoStore) {
  ASSERT_TRUE(io::write_file(data_.unfinished(), ""));
  EXPECT_THAT(set_up(settings_).error().message, HasSubstr("holds ledgers' stores"));
  ASSERT_TRUE(restore_in_place() && set_up(settings_));
  EXPECT_TRUE(exists(data_.store("ledger-a")) && exists(data_.import("ledger-a", 0)));
}

TEST_F(RestoreTest, N2043_NamesTheExpelledIfTooFewAreLeft) {
  ASSERT_TRUE(bar_gateways(data_, {}, "a") && bar_gateways(data_, {}, "b"));
  EXPECT_THAT(restore_in_place().error().message, HasSubstr("as expelled: ledger-a, ledger-b"));
}

TEST_F(RestoreTest, N2048_RefusesAControlListOfFormerMachines) {
  settings_.control = {"gone:7000"};
  EXPECT_THAT(restore_in_place().error().message, HasSubstr("`control` names none"));
  settings_.control.emplace_back("a:7000");
  EXPECT_TRUE(restore_in_place());
}

TEST_F(RestoreTest, ANodeThatWasDrainedFoundsItsGroupsAnew) {
  {
    const auto store = open_store(data_, "ledger-c", 0);
    ASSERT_TRUE(raft::write_blank(**store, 0, {2, 100}) && (*store)->write(raft::layout::erase_group(0)));
  }
  const auto store = open_store(data_, "ledger-c", restore_in_place()->restore.stamp());
  EXPECT_THAT(*raft::layout::list_groups(**store), testing::Contains(0));
}

TEST_F(RestoreTest, N2362_AUsedMachineJoinsAClusterThatHasNoName) {
  install(another_cluster());
  ASSERT_TRUE(claim_state(machine_, "ledger-a") && io::write_file(machine_.cache("ledger-a"), "x"));
  ASSERT_TRUE(fs::remove(data_.cluster()) && set_up(settings_));
  install(settings_);
  EXPECT_TRUE(claim_state(machine_, "ledger-a"));
  EXPECT_FALSE(exists(machine_.cache("ledger-a")));
}

TEST_F(RestoreTest, AnAdoptedStoreIsGivenNoClustersName) {
  ASSERT_TRUE(raft::write_blank(**open_store(machine_, "ledger-a", 0), 0));
  install(another_cluster());
  EXPECT_EQ(*cluster_of(**open_store(machine_, "ledger-a", 0)), "");
}

}  // namespace
}  // namespace cw::node
