// Runs the checks in this folder's scripts against a real cluster, with traffic that is being tampered with.

#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>

#include "lab/live/testbed.h"

namespace cw::lab {
namespace {

// The scripts know these names and tamperings. The last chain is idle.
Workload workload() {
  return {.rates = {500, 300, 0},
          .names = {"calls", "dns", "<img src=x onerror=alert(1)> & \"é\"/+"},
          .spared = "calls",
          .conditions = {.loss = 0}};
}

void write_script(Plan& plan) {
  Route& calls = plan.chains[0].route;
  calls.shares = {.dns = 0.2, .rtp = 0.8, .tcp = 0};
  calls.script = {{4 * kSecond, {Attack::kDrop, 1}}, {7 * kSecond, {Attack::kInject, 3}}};
  Route& dns = plan.chains[1].route;
  dns.shares = {.dns = 1, .rtp = 0, .tcp = 0};
  dns.script.assign(5, {3 * kSecond, {Attack::kModify, 2}});
  dns.script.push_back({5 * kSecond, {Attack::kReroute, 1}});
}

// Debian's Python has the packages that `make test` installs.
int run_python(std::string script) {
  std::string python = "/usr/bin/python3";
  std::string no_bytecode = "-B";
  std::array<char*, 4> arguments{python.data(), no_bytecode.data(), script.data(), nullptr};
  pid_t pid = 0;
  int status = -1;
  if (posix_spawn(&pid, python.c_str(), nullptr, nullptr, arguments.data(), environ) == 0)
    waitpid(pid, &status, 0);
  return status;
}

void run_check(const std::string& script, size_t tls_gateway = 0) {
  const io::TempFolder folder;
  const auto data = folder.path() / "data";
  const auto testbed = Testbed::start_local(
      {.ledgers = 3, .gateways = 2, .tls_gateway = tls_gateway, .replicas = 3}, workload(), data);
  ASSERT_TRUE(testbed) << testbed.error().message;
  Plan& plan = (*testbed)->plan();
  write_script(plan);

  std::string gateways;
  for (const node::NodeSettings& node : plan.settings.nodes) {
    if (node.role != node::Role::kGateway) continue;
    gateways += fmt::format("{},{} ", node.api_url(), (*testbed)->supervisor(node.name).pid(node.name));
  }
  setenv("CHECK_GATEWAYS", gateways.c_str(), 1);
  setenv("CHECK_DATA", data.c_str(), 1);
  setenv("CHECK_TENANT", plan.servers[0].tenant.c_str(), 1);
  setenv("CHECK_PROGRAM", CW_BINARY_DIR "/chainwitness", 1);

  Experiment experiment;
  Status ready = experiment.add_host(plan, (*testbed)->network());
  if (ready) ready = experiment.wait_current(lab_now() + 60 * kSecond);
  ASSERT_TRUE(ready) << ready.error().message;
  ASSERT_TRUE(experiment.start({.start = lab_now(), .length = 600 * kSecond}));
  EXPECT_EQ(run_python(CW_SOURCE_DIR "/tests/cli/" + script), 0);
}

TEST(LiveCluster, AnswersAsItsOpenApiFileSays) { run_check("openapi_check.py"); }
TEST(LiveCluster, IsReadByTheTenantsCommands) { run_check("commands_check.py"); }
TEST(LiveCluster, LetsUsersSignInAtTheirProvider) { run_check("sign_in_check.py", 2); }
TEST(LiveCluster, IsShownByTheWebPage) { run_check("page_check.py"); }

TEST(ScriptedGateway, IsNotOverstatedByTheCommands) {
  setenv("CHECK_PROGRAM", CW_BINARY_DIR "/chainwitness", 1);
  EXPECT_EQ(run_python(CW_SOURCE_DIR "/tests/cli/commands_claims_check.py"), 0);
}

TEST(ScriptedGateway, IsNotOverstatedByTheWebPage) {
  EXPECT_EQ(run_python(CW_SOURCE_DIR "/tests/cli/page_claims_check.py"), 0);
}

TEST(ScriptedGateway, IsShownAsCurrentOnlyWhileItIs) {
  EXPECT_EQ(run_python(CW_SOURCE_DIR "/tests/cli/page_currency_check.py"), 0);
}

TEST(ScriptedGateway, SaysOnlyWhatIsTrueOfABlock) {
  EXPECT_EQ(run_python(CW_SOURCE_DIR "/tests/cli/page_truth_check.py"), 0);
}

TEST(ScriptedGateway, IsShownWholeOnAnyScreen) {
  EXPECT_EQ(run_python(CW_SOURCE_DIR "/tests/cli/page_details_check.py"), 0);
}

TEST(ScriptedGateway, IsSignedOutOfInFirefox) {
  EXPECT_EQ(run_python(CW_SOURCE_DIR "/tests/cli/firefox_check.py"), 0);
}

}  // namespace
}  // namespace cw::lab
