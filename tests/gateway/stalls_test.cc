#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class Stalls : public testing::Test, public Cluster {
 protected:
  Stalls() { claim(kWeb); }

  void stall(Nanos time, Nanos since) {
    complete_at[kWeb] = [since](Nanos) { return since; };
    world.run_for(time);
    complete_at.clear();
    world.run_for(10 * kSecond);
  }

  Json told() { return get("/v1/incidents?since=1h&severity=warning")->body["incidents"]; }
};

TEST_F(Stalls, U10_AreEachToldOnce) {
  stall(20 * kSecond, verifier().now());
  EXPECT_THAT(told(), IsEmpty());
  stall(200 * kSecond, verifier().now());
  EXPECT_THAT(column(told(), "type"), ElementsAre("stalled"));
  stall(40 * kSecond, kLongAgo);
  save(kWeb, {tampered(2, 0, Kind::kModify)});
  const std::vector<Json> ids = column(told(), "id");
  EXPECT_THAT(std::set(ids.begin(), ids.end()), SizeIs(3));
  for (const std::string id : ids) EXPECT_THAT(get("/v1/incidents?id=" + id)->body["incidents"], SizeIs(1));
}

TEST_F(Stalls, AreNotToldOfAListThatHasEnded) {
  orders.add_retired(kWeb);
  stall(200 * kSecond, kLongAgo);
  EXPECT_THAT(told(), IsEmpty());
}

TEST_F(Stalls, ExpireThoughTheChainHasNoVerdict) {
  stall(40 * kSecond, kLongAgo);
  ASSERT_THAT(told(), SizeIs(1));
  retention = 20 * kSecond;
  orders.set_history(100 * kSecond);
  world.run_for(300 * kSecond);
  EXPECT_THAT(told(), IsEmpty());
}

}  // namespace
}  // namespace cw::node::test
