#include "setup/supervisor.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "base/rehearsal.h"
#include "net/http_client.h"
#include "os/files.h"
#include "os/free_ports.h"
#include "os/temp_folder.h"
#include "os/udp.h"
#include "setup/child.h"
#include "setup/settings_file.h"
#include "setup/setup.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr Nanos kPatient = 120 * kSecond;
constexpr const char* kProgram = CW_BINARY_DIR "/chainwitness";

bool eventually(const std::function<bool()>& condition) {
  for (int tries = 0; tries < 6000; ++tries) {
    if (condition()) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return false;
}

std::string get(const std::string& url, std::string_view target, const std::string& token = {},
                const fs::path& authority = {}) {
  const auto response = (*http::Client::open({{url}, token, authority, kPatient}))->request("GET", target);
  return response ? response->body : response.error().message;
}

std::string metrics_of(const NodeSettings& node) {
  return get("http://" + node.address(node.metrics_port), "/metrics");
}

class SupervisorTest : public testing::Test {
 protected:
  SupervisorTest() {
    settings_.replicas = 3;
    settings_.tenants = {"acme"};
    pb::ChainSpec& chain = settings_.chains.emplace_back();
    chain.set_tenant("acme");
    chain.set_name("web");
    chain.set_vni(7);
    chain.set_tagger("tagger-1");
    chain.set_exit("exit-1");
    chain.set_egress_address("127.0.0.1:9");
  }

  void start() {
    ASSERT_TRUE(set_up(settings_));
    cluster_ = std::move(*Supervisor::start(settings_, {kProgram}));
    const Status ready = cluster_->wait_ready(kPatient);
    ASSERT_TRUE(ready) << ready.error().message;
  }

  bool serves_the_chain(const std::string& node) {
    return metrics_of(*settings_.find(node)).find("chainwitness_chains 1") != std::string::npos;
  }

  io::TempFolder folder_;
  Settings settings_ = *local_settings(folder_.path(), {.witnesses = 1, .verifiers = 1, .ledgers = 3});
  std::unique_ptr<Supervisor> cluster_;
};

TEST_F(SupervisorTest, EveryRoleServesMetricsThatPrometheusAccepts) {
  ASSERT_NO_FATAL_FAILURE(start());
  for (const NodeSettings& node : settings_.nodes) {
    const std::string metrics = metrics_of(node);
    EXPECT_THAT(metrics, HasSubstr("chainwitness_healthy{node=\"" + node.name));
    const fs::path scrape = folder_.path() / "scrape";
    ASSERT_TRUE(io::write_file(scrape, metrics));
    EXPECT_EQ(std::system(("promtool check metrics < " + scrape.string()).c_str()), 0) << node.name;
  }
  EXPECT_GT(cluster_->cpu_seconds(), 0);
}

TEST_F(SupervisorTest, H617_SaysWhyATapInASharedProcessCannotStart) {
  ASSERT_TRUE(set_up(settings_));
  std::erase_if(settings_.nodes, [](const NodeSettings& node) { return !node.is_tap(); });
  const auto taken = io::UdpSocket::open(settings_.find("exit-1")->spec().packet_address());
  cluster_ = std::move(*Supervisor::start(settings_, {.program = kProgram, .joins_taps = true}));
  EXPECT_TRUE(eventually([&] { return cluster_->wait_ready(0).error().message.ends_with("in use"); }));
}

TEST_F(SupervisorTest, ACrashedTapComesBackWithItsChainsWhileTheRestIsDown) {
  ASSERT_NO_FATAL_FAILURE(start());
  ASSERT_TRUE(
      eventually([&] { return serves_the_chain("tagger-1") && exists(settings_.data.cache("tagger-1")); }));
  for (const NodeSettings& node : settings_.nodes) {
    if (!node.is_tap()) cluster_->kill(node.name);
  }
  const pid_t before = cluster_->pid("tagger-1");
  cluster_->signal("tagger-1", SIGKILL);
  EXPECT_TRUE(
      eventually([&] { return cluster_->pid("tagger-1") != before && serves_the_chain("tagger-1"); }));
  EXPECT_EQ(cluster_->pid("ledger-1"), 0);

  for (const NodeSettings& node : settings_.nodes) cluster_->restart(node.name);
  EXPECT_TRUE(cluster_->wait_ready(kPatient));
}

TEST_F(SupervisorTest, JoinedTapsShareAProcessThatOneWhichCannotStartDoesNotStop) {
  ASSERT_TRUE(set_up(settings_));
  auto taken = io::lock_file(settings_.data.lock("exit-1"));
  cluster_ = std::move(*Supervisor::start(settings_, {.program = kProgram, .joins_taps = true}));
  ASSERT_TRUE(eventually([&] { return metrics_of(*settings_.find("tagger-1")).starts_with("#"); }));
  const pid_t taps = cluster_->pid("tagger-1");
  taken->reset();
  cluster_->signal("verifier-1", SIGKILL);
  ASSERT_TRUE(cluster_->wait_ready(kPatient));
  for (const NodeSettings& node : settings_.nodes) EXPECT_EQ(cluster_->pid(node.name) == taps, node.is_tap());

  ASSERT_TRUE(cluster_->reload());
  EXPECT_TRUE(cluster_->wait_ready(kPatient));
  EXPECT_NE(cluster_->pid("exit-1"), taps);
}

TEST_F(SupervisorTest, AReloadGivesEveryNodeANewProcess) {
  ASSERT_NO_FATAL_FAILURE(start());
  std::set<pid_t> before{0};
  for (const NodeSettings& node : settings_.nodes) before.insert(cluster_->pid(node.name));
  ASSERT_TRUE(cluster_->reload());
  ASSERT_TRUE(cluster_->wait_ready(kPatient));
  for (const NodeSettings& node : settings_.nodes) EXPECT_FALSE(before.contains(cluster_->pid(node.name)));
  EXPECT_TRUE(eventually([&] { return serves_the_chain("exit-1"); }));
}

TEST_F(SupervisorTest, AProgramThatLacksTheClustersEditionIsRefusedWithTheCause) {
  const fs::path program = settings_.data.root / "program";
  const auto install = [&](const fs::path& release) {
    fs::remove(program);
    fs::create_symlink(release, program);
  };
  ASSERT_TRUE(set_up(settings_));
  install(CW_BINARY_DIR "/next/chainwitness");
  cluster_ = std::move(*Supervisor::start(settings_, {.program = program}));
  ASSERT_TRUE(cluster_->wait_ready(kPatient));
  const auto operators = http::Client::open({{settings_.nodes.back().api_url()},
                                             *io::read_trimmed(settings_.data.operator_token()),
                                             settings_.data.authority(),
                                             kPatient});
  ASSERT_TRUE(eventually([&] {
    const auto answer = (*operators)->request("POST", "/v1/operator/upgrade/finish");
    return answer && answer->body.find(R"("waiting_for":[])") != std::string::npos;
  }));

  install(kProgram);
  const pid_t tagger = cluster_->pid("tagger-1");
  const auto cause = testing::AllOf(HasSubstr(fmt::format("is of edition {}", rehearsal::kNext)),
                                    HasSubstr("cannot be rolled back"));
  EXPECT_THAT(cluster_->reload().error().message, cause);
  EXPECT_EQ(cluster_->pid("tagger-1"), tagger);
  cluster_->signal("tagger-1", SIGKILL);
  ASSERT_TRUE(eventually([&] { return cluster_->pid("tagger-1") != tagger; }));
  EXPECT_THAT(cluster_->wait_ready(kPatient).error().message, cause);
}

TEST_F(SupervisorTest, KeepsItsDataAcrossRestartsAndServesHttps) {
  NodeSettings& gateway = settings_.nodes.back();
  gateway.api_certificate = gateway.api_key = settings_.data.identity(gateway.name);
  ASSERT_NO_FATAL_FAILURE(start());
  cluster_->signal("ledger-1", SIGSTOP);  // A paused node is stopped too.
  cluster_.reset();
  settings_.chains.clear();
  fs::remove_all(settings_.data.state(gateway.name));
  ASSERT_NO_FATAL_FAILURE(start());
  const std::string token = *io::read_trimmed(settings_.data.operator_token());
  EXPECT_THAT(get(gateway.api_url(), "/v1/operator/chains", token, settings_.data.authority()),
              HasSubstr("web"));
}

TEST_F(SupervisorTest, NamesTheCauseWhenANodeCannotStart) {
  ASSERT_NO_FATAL_FAILURE(start());
  const auto second = Supervisor::start(settings_, {kProgram});
  EXPECT_THAT((*second)->wait_ready(kPatient).error().message, HasSubstr("another process is using"));
  EXPECT_THAT(Supervisor::start(settings_, {kProgram, {"elsewhere"}}).error().message,
              HasSubstr("elsewhere"));
}

// Whether no process holds any node's folder.
bool all_nodes_gone(const Settings& settings) {
  return std::ranges::all_of(settings.nodes, [&](const NodeSettings& node) {
    return static_cast<bool>(io::lock_file(settings.data.lock(node.name)));
  });
}

bool prints(const fs::path& output, std::string_view text) {
  return eventually([&] {
    const auto printed = io::read_file(output);
    return printed && printed->find(text) != std::string::npos;
  });
}

class Up : public testing::Test {
 protected:
  int init(uint16_t port) const {
    return std::system(
        fmt::format("'{}' init --data-dir '{}' --first-port {}", kProgram, data.root.string(), port).c_str());
  }

  const io::TempFolder folder;
  const DataFolder data{folder.path() / "my data"};
  const uint16_t first_port = *io::find_free_ports(600);
};

TEST_F(Up, MakesNoClusterOnAPortThatIsInUse) {
  auto taken = io::UdpSocket::open(fmt::format("127.0.0.1:{}", first_port + 400));
  ASSERT_TRUE(taken);
  EXPECT_NE(init(first_port), 0);
  EXPECT_FALSE(exists(data.settings()));
  EXPECT_FALSE(exists(data.authority()));
}

TEST_F(Up, TakesTheSameFirstPortAgainButNoOther) {
  ASSERT_EQ(init(first_port), 0);
  EXPECT_EQ(init(first_port), 0);
  EXPECT_NE(init(first_port + 1), 0);
}

TEST_F(Up, RootSetsUpAFolderForItsOwner) {
  constexpr uid_t kService = 4242;
  fs::create_directory(data.root);
  fs::permissions(folder.path(), fs::perms::others_exec, fs::perm_options::add);
  if (chown(data.root.c_str(), kService, kService) != 0) GTEST_SKIP() << "this needs root";
  ASSERT_EQ(init(first_port), 0);
  for (const fs::path& path : fs::recursive_directory_iterator(data.root)) {
    struct stat file{};
    ASSERT_EQ(stat(path.c_str(), &file), 0);
    EXPECT_EQ(file.st_uid, kService) << path;
  }
}

TEST_F(Up, KeepsTheTapsRunningBesideALedgerThatCannotStart) {
  ASSERT_EQ(init(first_port), 0);
  const Settings settings = *read_settings(data.settings());
  fs::remove_all(data.store("ledger-1"));
  ASSERT_TRUE(io::write_file(data.store("ledger-1"), "not a folder"));
  const Child up({kProgram, "up", "--data-dir", data.root}, folder.path() / "output");
  ASSERT_TRUE(eventually([&] { return up.pid() != 0; }));
  const pid_t first = up.pid();
  ASSERT_TRUE(prints(folder.path() / "output", "ledger-1 cannot start"));
  EXPECT_THAT(metrics_of(*settings.find("tagger-1")), HasSubstr("chainwitness_tap_packets_total"));
  EXPECT_EQ(up.pid(), first);
}

TEST_F(Up, LeavesNoNodeBehindHoweverItEnds) {
  ASSERT_EQ(init(first_port), 0);
  const Settings settings = *read_settings(data.settings());
  for (const bool killed : {true, false}) {
    const fs::path output = folder.path() / (killed ? "killed" : "stopped");
    Child up({kProgram, "up", "--data-dir", data.root}, output);
    ASSERT_TRUE(prints(output, fmt::format(" observe web --follow --data-dir '{}'", data.root.string())));
    EXPECT_FALSE(all_nodes_gone(settings));
    killed ? up.kill() : up.stop();
    EXPECT_TRUE(eventually([&] { return up.pid() == 0 && all_nodes_gone(settings); }));
  }
}

}  // namespace
}  // namespace cw::node
