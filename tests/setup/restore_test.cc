#include "setup/recovery/restore.h"

#include <gmock/gmock.h>

#include "net/certificate.h"
#include "os/files.h"
#include "os/temp_folder.h"
#include "raft/layout.h"
#include "setup/founding.h"
#include "setup/gateway_list.h"
#include "setup/setup.h"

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

  uint64_t incarnation(const std::string& node) {
    return io::read_certificate(data_.identity(node))->identity.incarnation();
  }

  io::TempFolder folder_;
  Settings settings_{.data = {folder_.path() / "data"}};
  const DataFolder& data_ = settings_.data;
  const std::vector<std::string> all_{"ledger-a", "ledger-b", "ledger-c", "ledger-d"};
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

TEST_F(RestoreTest, ABundleThatWasCopiedInPartFoundsNothingAndSetsNothingAside) {
  const uint64_t stamp = restore_in_place()->restore.stamp();
  fs::resize_file(data_.import("ledger-a", 0), 100);
  EXPECT_THAT(open_store(data_, "ledger-a", stamp).error().message, HasSubstr("copy this machine's bundle"));
  EXPECT_TRUE(open_store(data_, "ledger-a", 0));
}

TEST_F(RestoreTest, ALateFoundersFirstBundleFoundsNothingInALaterIncarnation) {
  Settings other = settings_;
  other.data.root = folder_.path() / "other";
  ASSERT_TRUE(set_up(other));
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
  Settings other = settings_;
  other.data.root = folder_.path() / "other";
  ASSERT_TRUE(set_up(other) && write_bundles(other, folder_.path() / "bundles"));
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

}  // namespace
}  // namespace cw::node
