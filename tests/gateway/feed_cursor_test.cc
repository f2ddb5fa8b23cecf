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
  std::string fullest = "0";
  for (uint32_t group = 1; group <= kLastGroup; ++group) fullest += fmt::format("_{0}-0_{0}-t1", group);
  fullest += fmt::format("_c{}", kWeb);
  EXPECT_EQ(get("/v1/incidents?cursor=" + fullest)->status, 200);
  EXPECT_THAT(get("/v1/incidents?cursor=" + fullest + "_1-t1")->body.dump(), HasSubstr("more parts"));
}

}  // namespace
}  // namespace cw::node::test
