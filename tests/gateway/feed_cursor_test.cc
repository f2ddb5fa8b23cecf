// What a gateway takes for a cursor of the incident feed.

#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::HasSubstr;

class FeedCursors : public testing::Test, public Cluster {
 protected:
  FeedCursors() {
    pb::SyncUpdate update;
    update.mutable_settings()->set_export_key(std::string(Key::kSize, 's'));
    directory.apply(update);
    claim(kWeb);
    claim(kVoice);
  }

  static constexpr uint32_t kLastGroup = 2;
};

TEST_F(FeedCursors, NameOnlyGroupsThatExist) {
  for (const char* query : {"cursor", "last=1&before"}) {
    for (const char* place : {"1", "t1"}) {
      const auto answer = get(fmt::format("/v1/incidents?{}=0_{}-{}", query, kLastGroup + 1, place));
      EXPECT_EQ(answer->status, 400) << query << ' ' << place;
    }
  }
}

TEST_F(FeedCursors, HaveAtMostAPositionAndATimeForEachGroupAndAChain) {
  std::string fullest = get("/v1/incidents")->body["cursor"];
  for (uint32_t group = 1; group <= kLastGroup; ++group) fullest += fmt::format("_{0}-0_{0}-t1", group);
  fullest += fmt::format("_c{}", kWeb);
  EXPECT_EQ(get("/v1/incidents?cursor=" + fullest)->status, 200);
  EXPECT_THAT(get("/v1/incidents?cursor=" + fullest + "_1-t1")->body.dump(), HasSubstr("more parts"));
}

TEST_F(FeedCursors, H714_AreRefusedIfTheirRevisionWasEdited) {
  const std::string cursor = get("/v1/incidents")->body["cursor"];
  EXPECT_EQ(get("/v1/incidents?cursor=" + cursor)->status, 200);
  EXPECT_EQ(get("/v1/incidents?cursor=1" + cursor)->status, 400);
}

TEST_F(FeedCursors, N1034_ThoseOfVerdictsAndIdsOfIncidentsFitNoOtherChainWithTheSameId) {
  const auto set_incarnation = [&](uint64_t stamp) {
    pb::SyncUpdate update;
    (*update.add_chains() = *directory.directory().find_chain(kWeb)).mutable_chain()->set_incarnation(stamp);
    directory.apply(update);
  };
  set_incarnation(1000);
  save(kWeb, {tampered(2, 0, Kind::kModify)});
  std::vector<std::string> reads;
  for (const char* list : {"verdicts", "flows", "hours"}) {
    const std::string path = fmt::format("/v1/chains/web/{}", list);
    reads.push_back(path + "?cursor=" + get(path)->body["cursor"].get<std::string>());
  }
  const std::string named =
      "/v1/incidents?id=" + get("/v1/incidents")->body["incidents"][0]["id"].get<std::string>();
  for (const std::string& read : reads) EXPECT_EQ(get(read)->status, 200) << read;
  EXPECT_EQ(get(named)->body["incidents"].size(), 1);
  set_incarnation(2000);
  for (const std::string& read : reads) EXPECT_EQ(get(read)->status, 400) << read;
  EXPECT_EQ(get(named)->body["incidents"].size(), 0);
}

TEST_F(FeedCursors, H706_SayThatTheyHavePassedChangesWhichAreNoLongerKept) {
  pb::SyncUpdate update;
  pb::ChainRecord& record = *update.add_chains() = *directory.directory().find_chain(kWeb);
  record.mutable_last_dropped()->set_revision(2);
  record.add_history()->set_revision(3);
  directory.apply(update);
  const Json page = get("/v1/incidents?cursor=1")->body;
  EXPECT_EQ(page["expired"], true);
  EXPECT_EQ(get("/v1/incidents?cursor=" + page["cursor"].get<std::string>())->body["expired"], false);
  EXPECT_EQ(get("/v1/incidents?cursor=1&type=drop")->body["expired"], false);
}

}  // namespace
}  // namespace cw::node::test
