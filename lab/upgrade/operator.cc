#include "lab/upgrade/operator.h"

#include "base/rehearsal.h"
#include "base/text.h"
#include "cli/operator_client.h"
#include "lab/live/cost_meter.h"
#include "os/files.h"

namespace cw::upgrade {
namespace {

namespace fs = std::filesystem;
using lab::lab_now;

constexpr Nanos kStepPatience = 30 * kSecond;
constexpr Nanos kAskAgainAfter = 20 * kMillisecond;
constexpr Nanos kLeaderStaysDown = 500 * kMillisecond;

Status until_done(const std::function<Status()>& attempt) {
  for (const Nanos deadline = lab_now() + kStepPatience;; lab::sleep_until(lab_now() + kAskAgainAfter)) {
    if (Status done = attempt(); done || lab_now() > deadline) return done;
  }
}

class Operator {
 public:
  explicit Operator(lab::Testbed& testbed) : testbed_(testbed) {}

  Status install(const std::string& server, Edition edition) {
    if (Status reloaded = testbed_.install(server, program_of(edition)); !reloaded) return reloaded;
    return await_status([&](const pb::ClusterStatus& status) {
      return std::ranges::all_of(status.nodes(), [&](const pb::NodeStatus& node) {
        return node.record().spec().host() != server || node.edition() == edition;
      });
    });
  }

  Status kill_leader(int group) {
    const std::string metric = fmt::format(R"(chainwitness_replica_leading{{group="{}"}})", group);
    const auto leads = [&](const node::NodeSettings& node) {
      return node.role == node::Role::kLedger && lab::read_metrics(node)[metric] == 1;
    };
    return until_done([&]() -> Status {
      const auto leader = std::ranges::find_if(testbed_.nodes(), leads);
      if (leader == testbed_.nodes().end()) return fail(Code::kUnavailable, "group {} has no leader", group);
      node::Supervisor& supervisor = testbed_.supervisor(leader->name);
      supervisor.kill(leader->name);
      lab::sleep_until(lab_now() + kLeaderStaysDown);
      supervisor.restart(leader->name);
      return supervisor.wait_ready(kStepPatience);
    });
  }

  Status fail_to_finish() {
    return until_done([&]() -> Status {
      const auto answer = ask<pb::ChangeAnswer>("POST", "upgrade/finish");
      if (answer) return fail(Code::kConflict, "the upgrade was finished though a server had gone back");
      return answer.error().message.find("cannot speak") != std::string::npos ? Status() : answer.error();
    });
  }

  Status finish() {
    Status finished = until_done([&]() -> Status {
      const auto answer = ask<pb::ChangeAnswer>("POST", "upgrade/finish");
      if (!answer) return answer.error();
      return answer->waiting_for().empty()
                 ? Status()
                 : fail(Code::kUnavailable, "{} has not heard", answer->waiting_for(0));
    });
    if (!finished) return finished;
    return await_status([](const pb::ClusterStatus& status) {
      return status.edition() == rehearsal::kNext && status.outdated_chains() == 0;
    });
  }

  Status fail_to_go_back(const std::string& server) {
    const Status reloaded = testbed_.install(server, program_of(kEdition));
    if (reloaded) return fail(Code::kConflict, "{} went back after the upgrade was finished", server);
    return reloaded.error().message.find("cannot be rolled back") != std::string::npos ? Status() : reloaded;
  }

 private:
  static fs::path program_of(Edition edition) {
    const fs::path folder = fs::read_symlink("/proc/self/exe").parent_path();
    return (edition == kEdition ? folder : folder / "next") / "chainwitness";
  }

  template <typename Answer>
  Result<Answer> ask(std::string_view method, const std::string& path) const {
    const node::DataFolder& data = testbed_.plan().settings.data;
    const auto token = io::read_trimmed(data.operator_token());
    auto http = token ? http::Client::open({testbed_.plan().gateway_urls(), *token, data.authority()})
                      : token.error();
    if (!http) return http.error();
    return cli::OperatorClient(std::move(*http), false).ask<Answer>(method, path);
  }

  Status await_status(const std::function<bool(const pb::ClusterStatus&)>& is_done) const {
    return until_done([&]() -> Status {
      const auto status = ask<pb::ClusterStatus>("GET", "status");
      if (!status) return status.error();
      if (status->health() == "healthy" && is_done(*status)) return {};
      return fail(Code::kUnavailable, "the cluster stays {}", status->ShortDebugString());
    });
  }

  lab::Testbed& testbed_;
};

struct Step {
  std::string what;
  std::function<Status()> take;
};

std::vector<Step> steps_for(Operator& hands, lab::Testbed& testbed) {
  const auto install = [&](const std::string& server, Edition edition) {
    return Step{fmt::format("{} takes edition {}", server, edition),
                [=, &hands] { return hands.install(server, edition); }};
  };
  lab::Random random(testbed.plan().workload.seed);
  std::set<std::string> servers;
  for (const node::NodeSettings& node : testbed.nodes()) servers.insert(node.spec().host());
  std::vector<Step> steps;
  for (const std::string& server : servers)
    steps.insert(steps.begin() + random.below(steps.size() + 1), install(server, rehearsal::kNext));
  for (const int group : {1, 0}) {
    steps.insert(steps.begin() + steps.size() * (2 - group) / 3,
                 {fmt::format("group {}'s leader is killed", group),
                  [=, &hands] { return hands.kill_leader(group); }});
  }
  const std::string wavering = testbed.plan().servers[random.below(testbed.plan().servers.size())].name;
  steps.push_back(install(wavering, kEdition));
  steps.push_back({"it is too early to finish", [&hands] { return hands.fail_to_finish(); }});
  steps.push_back(install(wavering, rehearsal::kNext));
  steps.push_back({"the upgrade is finished", [&hands] { return hands.finish(); }});
  steps.push_back({"it is too late to go back", [=, &hands] { return hands.fail_to_go_back(wavering); }});
  steps.push_back(install(wavering, rehearsal::kNext));
  return steps;
}

}  // namespace

Status roll_out(lab::Testbed& testbed, lab::MeasuredTime time) {
  Operator hands(testbed);
  const std::vector<Step> steps = steps_for(hands, testbed);
  const Nanos gap = (time.to - time.from) / (std::ssize(steps) + 1);
  for (Nanos at = time.from; const Step& step : steps) {
    lab::sleep_until(std::exchange(at, at + gap));
    fmt::print(stderr, "{} {:5.1f} s: {}\n", format_time(lab_now()),
               static_cast<double>(lab_now() - time.from) / kSecond, step.what);
    if (Status taken = step.take(); !taken)
      return fail(taken.error().code, "{}: {}", step.what, taken.error().message);
  }
  if (lab_now() > time.to) return fail(Code::kLimit, "the rollout outlasted the run; give it more --seconds");
  return {};
}

}  // namespace cw::upgrade
