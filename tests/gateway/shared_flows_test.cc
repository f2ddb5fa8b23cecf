// Blocks that hold two connections with one tag.

#include "tests/gateway/fixture.h"

namespace cw::node::test {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

TEST(SharedFlows, N2024_AreFoundByEitherConnectionAndShowNeither) {
  Cluster cluster;
  Verdict shared = clean(2, 0);
  shared.mixed = true;
  Connection& first = shared.connection.emplace();
  first.family = 4;
  first.proto = 17;
  first.src = {10, 0, 0, 1};
  first.dest = {10, 0, 0, 2};
  first.src_port = 1000;
  first.dest_port = 53;
  cluster.save(Cluster::kWeb, {shared});
  for (const char* read :
       {"connection?src_port=1000", "connection?src_port=1001", "verdicts?src_port=1000"}) {
    const auto answer = cluster.get(
        fmt::format("/v1/chains/web/{}&src_ip=10.0.0.1&dest_ip=10.0.0.2&dest_port=53&proto=UDP", read));
    EXPECT_THAT(column(answer->body["verdicts"], "src_ip"), ElementsAre(Json())) << read;
  }
  EXPECT_THAT(cluster.get("/v1/chains/web/verdicts?ip=10.0.0.3")->body["verdicts"], SizeIs(0));
}

}  // namespace
}  // namespace cw::node::test
