// Runs spin on lab/models/restart_rule.pml. Each planted rule is tried at a size at which the real one holds.

#include <gmock/gmock.h>

#include <array>
#include <cstdio>

namespace {

using testing::StartsWith;

const std::string kThreeReplicas = "3 3 2 2 3";
const std::string kFiveReplicas = "5 5 2 1 1";
const std::string kFiveWithThreeRestarts = "5 2 2 1 3";

std::string check(const std::string& size, const std::string& planted = "") {
  const std::string command = "'" CW_SOURCE_DIR "/lab/models/check.sh' " + size + " " + planted + " 2>&1";
  FILE* pipe = popen(command.c_str(), "r");
  if (pipe == nullptr) return "cannot run " + command;
  std::array<char, 4096> output{};
  const size_t length = fread(output.data(), 1, output.size(), pipe);
  pclose(pipe);
  return {output.data(), length};
}

TEST(RestartModel, HoldsWithThreeReplicas) { EXPECT_THAT(check(kThreeReplicas), StartsWith("holds")); }

TEST(RestartModel, HoldsWithFiveReplicas) { EXPECT_THAT(check(kFiveReplicas), StartsWith("holds")); }

TEST(RestartModel, CommitsAgainAfterAPowerCut) {
  EXPECT_THAT(check(kThreeReplicas, "POWER_CUT"), StartsWith("violated"));
}

TEST(RestartModel, FailsWithEachWeakerRule) {
  for (const char* rule : {"PLAIN_RAFT", "ACKS_COUNT", "NO_BARRIER", "ALL_BUT_ONE"}) {
    EXPECT_THAT(check(kThreeReplicas, rule), StartsWith("violated")) << rule;
  }
}

TEST(RestartModel, FailsIfAReplicaRecoversByAskingItsPeers) {
  EXPECT_THAT(check(kFiveReplicas, "ASK_PEERS"), StartsWith("violated"));
}

TEST(RestartModel, HoldsWhenDisksAreDamagedInTurn) {
  EXPECT_THAT(check(kFiveWithThreeRestarts), StartsWith("holds"));
}

TEST(RestartModel, FailsIfAcknowledgementsFromDifferentTimesAddUp) {
  EXPECT_THAT(check(kFiveWithThreeRestarts, "ACKS_ADD_UP"), StartsWith("violated"));
}

}  // namespace
