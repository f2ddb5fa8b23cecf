#include "setup/setup.h"

#include <gmock/gmock.h>

#include "net/certificate.h"
#include "os/files.h"
#include "os/temp_folder.h"
#include "setup/founding.h"
#include "setup/recovery/write_offs.h"
#include "setup/settings_file.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class SetupTest : public testing::Test {
 protected:
  SetupTest() {
    settings_.tenants = {"acme"};
    settings_.replicas = 3;
    for (const char* host : {"a", "b", "c"}) {
      settings_.nodes.push_back(make_node(std::string("ledger-") + host, Role::kLedger, host, 7000));
    }
  }

  io::TempFolder folder_;
  Settings settings_{.data = {folder_.path() / "data"}};
  const DataFolder& data_ = settings_.data;
};

TEST_F(SetupTest, OnlyTheOwnerCanReadTheSecrets) {
  ASSERT_TRUE(set_up(settings_));
  for (const fs::path& secret : {data_.authority_key(), data_.operator_token(), data_.tenant_token("acme"),
                                 data_.identity("ledger-a"), data_.state("ledger-a")}) {
    EXPECT_EQ(fs::status(secret).permissions() & ~fs::perms::owner_all, fs::perms::none) << secret;
  }
}

TEST_F(SetupTest, NoTwoClustersShareASecret) {
  Settings other = settings_;
  other.data.root = folder_.path() / "other";
  ASSERT_TRUE(set_up(settings_) && set_up(other));
  EXPECT_NE(*io::read_file(data_.operator_token()), *io::read_file(other.data.operator_token()));
  EXPECT_NE(*io::read_file(data_.authority_key()), *io::read_file(other.data.authority_key()));
}

TEST_F(SetupTest, ALostDiskIsNotSeededAgain) {
  ASSERT_TRUE(set_up(settings_));
  const std::string token = *io::read_file(data_.operator_token());
  ASSERT_GT(fs::remove_all(data_.state("")), 0);
  ASSERT_TRUE(set_up(settings_));
  EXPECT_FALSE(exists(data_.seed("ledger-a")));
  EXPECT_EQ(*io::read_file(data_.operator_token()), token);
}

TEST_F(SetupTest, ALostAuthorityNeverWipesTheDisks) {
  ASSERT_TRUE(set_up(settings_));
  fs::remove(data_.authority());
  EXPECT_THAT(set_up(settings_).error().message, HasSubstr("ca.crt is missing"));
  EXPECT_TRUE(exists(data_.seed("ledger-a")));
}

TEST_F(SetupTest, ASetUpThatWasCutShortStartsOver) {
  ASSERT_TRUE(io::write_file(data_.unfinished(), ""));
  ASSERT_TRUE(io::write_file(data_.authority(), "half"));
  ASSERT_TRUE(io::write_file(data_.store("ledger-a") / "CURRENT", "half"));
  ASSERT_TRUE(set_up(settings_));
  EXPECT_FALSE(exists(data_.unfinished()));
}

TEST_F(SetupTest, RefusedSettingsLeaveNoCluster) {
  settings_.replicas = 5;
  EXPECT_FALSE(set_up(settings_));
  EXPECT_FALSE(exists(data_.authority()));
}

TEST_F(SetupTest, ANodeAddedLaterGetsACertificateAndNoDisk) {
  ASSERT_TRUE(set_up(settings_));
  settings_.nodes.push_back(make_node("ledger-d", Role::kLedger, "d", 7000));
  ASSERT_TRUE(set_up(settings_));
  EXPECT_TRUE(exists(data_.identity("ledger-d")));
  EXPECT_FALSE(exists(data_.seed("ledger-d")));
  EXPECT_FALSE(founding_changed(settings_));
  settings_.tenants.emplace_back("late");
  EXPECT_TRUE(founding_changed(settings_));
}

TEST_F(SetupTest, TheNodesOfAServerShareAnIdentityThatFollowsTheSettings) {
  ASSERT_TRUE(set_up(settings_));
  const std::string untouched = *io::read_file(data_.identity("ledger-b"));
  const uint64_t enrolment = io::read_certificate(data_.identity("ledger-a"))->identity.enrolment();
  settings_.nodes.push_back(make_node("exit-a", Role::kExit, "a", 8000));
  ASSERT_TRUE(set_up(settings_));
  EXPECT_EQ(*io::read_file(data_.identity("exit-a")), *io::read_file(data_.identity("ledger-a")));
  const pb::Identity identity = io::read_certificate(data_.identity("exit-a"))->identity;
  EXPECT_EQ(identity.server(), "a");
  EXPECT_EQ(identity.nodes_size(), 2);
  EXPECT_EQ(identity.enrolment(), enrolment);
  EXPECT_EQ(*io::read_file(data_.identity("ledger-b")), untouched);
}

TEST_F(SetupTest, EachMoveOfANodeRaisesItsEnrolment) {
  settings_.nodes.push_back(make_node("exit", Role::kExit, "first", 8000));
  uint64_t before = 0;
  for (const char* host : {"first", "a", "second", "first"}) {
    settings_.nodes.back().host = host;
    ASSERT_TRUE(set_up(settings_));
    const uint64_t enrolment = io::read_certificate(data_.identity("exit"))->identity.enrolment();
    EXPECT_GT(enrolment, std::exchange(before, enrolment)) << host;
  }
}

TEST_F(SetupTest, CertificatesThatNameNoNodeAreReplacedUnderTheSameAuthority) {
  ASSERT_TRUE(set_up(settings_));
  const std::string trusted = *io::read_file(data_.authority());
  const auto authority = io::Authority::load(trusted, *io::read_file(data_.authority_key()));
  ASSERT_TRUE(io::write_file(data_.identity("ledger-a"), *authority->issue("a")));
  fs::remove(data_.signing_key("ledger-a"));
  ASSERT_TRUE(set_up(settings_));
  EXPECT_EQ(io::read_certificate(data_.identity("ledger-a"))->identity.nodes(0).name(), "ledger-a");
  EXPECT_TRUE(exists(data_.signing_key("ledger-a")));
  EXPECT_EQ(*io::read_file(data_.authority()), trusted);

  ASSERT_TRUE(set_up(settings_, Reissue::kAuthority));
  EXPECT_NE(*io::read_file(data_.authority()), trusted);
  EXPECT_EQ(*io::read_file(data_.signing_key("ledger-a")), *io::read_file(data_.authority_key()));
}

TEST_F(SetupTest, AnEdgeServersBundleCanSignNothing) {
  settings_.nodes.push_back(make_node("exit", Role::kExit, "edge", 8000));
  ASSERT_TRUE(set_up(settings_) && write_bundles(settings_, folder_.path()));
  const std::string key = *io::read_file(data_.authority_key());
  for (const auto& file : fs::recursive_directory_iterator(folder_.path() / "edge"))
    EXPECT_TRUE(file.is_directory() || *io::read_file(file.path()) != key) << file.path();
  EXPECT_FALSE(set_up(*read_settings(DataFolder{folder_.path() / "edge"}.settings()), Reissue::kAuthority));
}

TEST_F(SetupTest, ABundleHoldsOneMachineAndGetsItsSeedUntilTheClusterHasRun) {
  ASSERT_TRUE(set_up(settings_));
  ASSERT_TRUE(write_bundles(settings_, folder_.path() / "first"));
  ASSERT_TRUE(write_bundles(settings_, folder_.path() / "again"));
  EXPECT_TRUE(exists(DataFolder{folder_.path() / "again/b"}.seed("ledger-b")));
  forget_seeds(data_);
  ASSERT_TRUE(write_bundles(settings_, folder_.path() / "again"));
  const auto bundle = read_settings(DataFolder{folder_.path() / "first/b"}.settings());
  EXPECT_THAT(bundle->nodes, testing::ElementsAre(settings_.nodes[1]));
  EXPECT_TRUE(set_up(*bundle));
  EXPECT_TRUE(open_store(bundle->data, "ledger-b", 0));
  EXPECT_TRUE(exists(bundle->data.store("ledger-b")) && !exists(bundle->data.seed("ledger-b")));
  EXPECT_FALSE(exists(DataFolder{folder_.path() / "again/b"}.seed("ledger-b")));
  for (const fs::path& secret :
       {bundle->data.authority_key(), bundle->data.operator_token(), bundle->data.identity("ledger-a")}) {
    EXPECT_FALSE(exists(secret)) << secret;
  }
}

// The set-up folder of an earlier release holds a first disk for each founder.
TEST_F(SetupTest, NoBundleLandsOnALiveStore) {
  ASSERT_TRUE(set_up(settings_));
  ASSERT_TRUE(io::write_file(data_.store("ledger-b") / "CURRENT", "first"));
  ASSERT_TRUE(write_bundles(settings_, folder_.path() / "bundles"));
  const DataFolder machine{folder_.path() / "machine"};
  raft::Batch live;
  live.put("row", "live");
  ASSERT_TRUE((*open_store(machine, "ledger-b", 0))->write(live));
  fs::copy(folder_.path() / "bundles/b", machine.root,
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  EXPECT_EQ(*(*open_store(machine, "ledger-b", 0))->get("row"), "live");
  EXPECT_FALSE(exists(machine.seed("ledger-b")));
}

TEST_F(SetupTest, NoBundlesAreMadeThatCouldNeverFoundTheCluster) {
  ASSERT_TRUE(set_up(settings_));
  settings_.nodes[1].host = "mended";
  ASSERT_TRUE(set_up(settings_));
  EXPECT_THAT(write_bundles(settings_, folder_.path()).error().message, HasSubstr("'ledger-b' at b:7000"));
  forget_seeds(data_);
  EXPECT_TRUE(write_bundles(settings_, folder_.path()));
}

TEST_F(SetupTest, ADamagedSeedFoundsNothing) {
  ASSERT_TRUE(set_up(settings_));
  fs::resize_file(data_.seed("ledger-a"), fs::file_size(data_.seed("ledger-a")) - 1);
  EXPECT_THAT(open_store(data_, "ledger-a", 0).error().message, HasSubstr("damaged"));
  EXPECT_FALSE(exists(data_.store("ledger-a")));
}

TEST_F(SetupTest, NothingInABundleIsOpenToOthers) {
  ASSERT_TRUE(set_up(settings_) && write_bundles(settings_, folder_.path() / "bundles"));
  for (const auto& file : fs::recursive_directory_iterator(folder_.path() / "bundles"))
    EXPECT_EQ(file.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << file.path();
}

TEST_F(SetupTest, ARunThatWasCutShortAmongTheCertificatesIsMended) {
  ASSERT_TRUE(set_up(settings_));
  fs::remove(data_.signing_key("ledger-b"));
  ASSERT_TRUE(set_up(settings_) && write_bundles(settings_, folder_.path() / "bundles"));

  const std::string before = *io::read_file(data_.identity("ledger-c"));
  ASSERT_TRUE(io::write_file(data_.authority_unfinished(), ""));
  ASSERT_TRUE(io::write_file(data_.authority_key(), io::Authority::create()->key_pem()));
  ASSERT_TRUE(set_up(settings_));
  EXPECT_NE(*io::read_file(data_.identity("ledger-c")), before);
  EXPECT_EQ(*io::read_file(data_.signing_key("ledger-c")), *io::read_file(data_.authority_key()));
}

TEST_F(SetupTest, AFolderThatIsUpToDateNeedsNoRoom) {
  settings_.nodes.push_back(make_node("gateway", Role::kGateway, "front", 8000));
  ASSERT_TRUE(set_up(settings_));
  fs::create_directory(fs::path(data_.gateways()) += ".new");  // So that writing it fails.
  EXPECT_TRUE(set_up(settings_));
  fs::create_directory(fs::path(data_.identity("ledger-a")) += ".new");
  EXPECT_FALSE(set_up(settings_, Reissue::kLedgers));
  EXPECT_TRUE(can_start(settings_));
}

TEST_F(SetupTest, InitGivesLedgerNodesALaterEnrolment) {
  ASSERT_TRUE(set_up(settings_));
  const uint64_t first = io::read_certificate(data_.identity("ledger-a"))->identity.enrolment();
  ASSERT_TRUE(set_up(settings_, Reissue::kLedgers));
  EXPECT_GT(io::read_certificate(data_.identity("ledger-a"))->identity.enrolment(), first);
}

TEST_F(SetupTest, ASecondWriteOffLeavesTheFirst) {
  fs::create_directories(data_.store("ledger-a"));
  ASSERT_TRUE(leave_write_offs(settings_, {"b:7000"}) && leave_write_offs(settings_, {"c:7000"}));
  std::vector<std::string> left;
  for (const auto& file : fs::directory_iterator(data_.write_offs("ledger-a")))
    left.push_back(*io::read_file(file));
  EXPECT_THAT(left, testing::UnorderedElementsAre("b:7000", "c:7000"));
}

TEST_F(SetupTest, N2051_ARefusalLeavesNoMark) {
  settings_.replicas = 5;
  EXPECT_FALSE(set_up(settings_));
  EXPECT_FALSE(exists(data_.unfinished()));
}

TEST_F(SetupTest, N2045_NoFileFoundsAClusterThatErasesWithinADay) {
  settings_.file = "fleet.toml";
  settings_.retention = 360 * kSecond;
  EXPECT_THAT(set_up(settings_).error().message, HasSubstr("`m` means minutes"));
  settings_.retention = 86'400 * kSecond;
  EXPECT_TRUE(set_up(settings_));
}

TEST_F(SetupTest, N2046_ABundleKeepsNoSecretOfANodeThatHasLeftItsHost) {
  ASSERT_TRUE(set_up(settings_) && write_bundles(settings_, folder_.path()));
  forget_seeds(data_);
  settings_.nodes[0] = make_node("tagger", Role::kTagger, "a", 7100);
  ASSERT_TRUE(set_up(settings_) && write_bundles(settings_, folder_.path()));
  const DataFolder bundle{folder_.path() / "a"};
  EXPECT_FALSE(exists(bundle.signing_key("ledger-a")) || exists(bundle.seed("ledger-a")));
  EXPECT_TRUE(exists(bundle.identity("tagger")));
}

TEST(Manual, N2047_GivesATenantsLongerTimeBeforeTheClusters) {
  for (const char* page : {"runbooks.md", "reference/operations.md"}) {
    const std::string text = *io::read_file(fs::path(CW_SOURCE_DIR) / "docs" / page);
    EXPECT_LT(text.find("retention 400d --tenant"), text.find("chainwitness retention 30d")) << page;
  }
}

}  // namespace
}  // namespace cw::node
