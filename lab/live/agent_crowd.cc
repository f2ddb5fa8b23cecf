#include "lab/live/agent_crowd.h"

#include <future>

#include "access/identity.h"
#include "control/agent.h"
#include "lab/live/founding.h"
#include "net/net_runtime.h"
#include "os/files.h"

namespace cw::lab {
namespace {

constexpr Nanos kLookEvery = 100 * kMillisecond;

class Crowd {
 public:
  explicit Crowd(MeasuredTime measured) : measured_(measured) {}

  Status add(const node::NodeSettings& node, const node::DataFolder& data,
             const std::vector<std::string>& ledgers) {
    auto runtime = io::NetRuntime::open(loop_, {node.listen_address(node.port), data.credentials(node.name)});
    if (!runtime) return runtime.error();
    Member& member = members_.emplace_back(std::move(*runtime));
    member.agent.emplace(*member.runtime, node.spec(),
                         control::Ways{ledgers, node::seniors_of(member.runtime->identity(), node.spec())},
                         node.role == node::Role::kVerifier ? verifier_hooks(member) : control::AgentHooks());
    return {};
  }

  Counts run() {
    began_ = lab_now();
    for (Member& member : members_) member.agent->start();
    look();
    loop_.run();
    counts_["nodes"] = members_.size();
    return counts_;
  }

 private:
  struct Member {
    std::unique_ptr<io::NetRuntime> runtime;
    std::optional<control::Agent> agent;
  };

  control::AgentHooks verifier_hooks(const Member& member) {
    const auto report = [&member](pb::NodeReport& report) {
      for (const auto& [id, record] : member.agent->directory().chains()) report.add_loads()->set_chain(id);
    };
    const auto on_chain = [this](const pb::ChainRecord&) {
      ++counts_[lab_now() < measured_.from ? "chains_given_before" : "chains_moved"];
    };
    return {.on_chain = on_chain, .report = report};
  }

  void raise(const std::string& figure, Nanos time) {
    counts_[figure] = std::max<Nanos>(counts_[figure], time / kMillisecond);
  }

  void look() {
    const Nanos now = lab_now();
    if (now >= measured_.to) return loop_.stop();
    loop_.after(kLookEvery, [this] { look(); });
    Nanos silence = 0;
    bool all_answered = true;
    for (const Member& member : members_) {
      const Nanos synced_at = member.agent->synced_at();
      all_answered &= synced_at != kLongAgo;
      if (synced_at != kLongAgo && member.agent->self().role() == pb::NodeSpec::VERIFIER)
        silence = std::max(silence, member.runtime->now() - synced_at);
    }
    if (!all_answered) raise("most_ms_to_join", now - began_);
    if (measured_.has(now)) raise("most_verifier_silence_ms", silence);
  }

  MeasuredTime measured_;
  Nanos began_ = 0;
  Counts counts_{{"chains_moved", 0}};
  io::EventLoop loop_;
  std::deque<Member> members_;
};

}  // namespace

Result<Counts> run_agent_crowd(const Plan& plan, const std::string& host, MeasuredTime measured) {
  if (Status made = certify_host(plan, host); !made) return made.error();
  const auto ledgers = io::read_words(plan.settings.data.control());
  if (!ledgers) return ledgers.error();
  std::deque<Crowd> crowds;
  while (crowds.size() < usable_cores()) crowds.emplace_back(measured);
  size_t turn = 0;
  for (const node::NodeSettings& node : plan.settings.nodes) {
    if (node.host != host) continue;
    if (Status added = crowds[turn++ % crowds.size()].add(node, plan.settings.data, *ledgers); !added)
      return added.error();
  }
  std::vector<std::future<Counts>> runs;
  runs.reserve(crowds.size());
  for (Crowd& crowd : crowds) runs.push_back(std::async(std::launch::async, &Crowd::run, &crowd));
  nlohmann::json total;
  for (std::future<Counts>& run : runs) add_up(total, run.get());
  return total.get<Counts>();
}

}  // namespace cw::lab
