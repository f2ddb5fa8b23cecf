#include "lab/faults/scene.h"

#include <csignal>

#include "base/text.h"
#include "lab/live/station_runner.h"

namespace cw::lab {
namespace {

constexpr Nanos kPollEvery = 50 * kMillisecond;

std::string list(const Scene::Nodes& nodes) {
  constexpr size_t kMostNames = 6;
  return nodes.size() > kMostNames ? fmt::format("{} nodes", nodes.size())
                                   : fmt::format("{}", fmt::join(nodes, ","));
}

bool uses(const pb::ChainInfo& chain, const Scene::Nodes& nodes) {
  const auto witnessed = [&](const pb::FunctionSpec& function) { return nodes.contains(function.witness()); };
  return nodes.contains(chain.verifier()) || nodes.contains(chain.spec().tagger()) ||
         nodes.contains(chain.spec().exit()) || std::ranges::any_of(chain.spec().functions(), witnessed);
}

}  // namespace

Scene::Nodes without(Scene::Nodes all, const Scene::Nodes& some) {
  std::erase_if(all, [&](const std::string& node) { return some.contains(node); });
  return all;
}

std::string Scene::any(const Nodes& nodes) { return *std::next(nodes.begin(), random.below(nodes.size())); }

Scene::Nodes Scene::some(Nodes nodes, size_t count) {
  while (nodes.size() > count) nodes.erase(any(nodes));
  return nodes;
}

std::string Scene::leader(uint32_t group) {
  std::string fallback = any(cluster.all(node::Role::kLedger));
  for (const FaultCluster::Replica& replica : cluster.replicas()) {
    if (replica.group == group && replica.leading) return replica.node;
  }
  return fallback;
}

std::string Scene::busy_verifier() {
  Nodes busy;
  if (const auto listed = cluster.chains()) {
    for (const pb::ChainInfo& chain : listed->chains()) busy.insert(chain.verifier());
  }
  busy.erase("");
  return any(busy.empty() ? cluster.all(node::Role::kVerifier) : busy);
}

void Scene::kill(const Nodes& nodes) {
  note("kill " + list(nodes));
  signal(nodes, SIGSTOP);  // So that they all end at the same moment.
  for (const std::string& node : nodes) {
    cluster.supervisor().kill(node);
    cluster.outages().killed(node, lab_now());
  }
}

void Scene::restart(const Nodes& nodes) {
  note("start " + list(nodes));
  for (const std::string& node : nodes) {
    cluster.outages().back(node, lab_now());
    cluster.supervisor().restart(node);
  }
}

void Scene::signal(const Nodes& nodes, int number) {
  for (const std::string& node : nodes) {
    if (number == SIGCONT) cluster.outages().back(node, lab_now());
    cluster.supervisor().signal(node, number);
    if (number == SIGSTOP) cluster.outages().paused(node, lab_now());
  }
}

void Scene::pause(const Nodes& nodes) {
  note("pause " + list(nodes));
  signal(nodes, SIGSTOP);
}

void Scene::resume(const Nodes& nodes) {
  note("resume " + list(nodes));
  signal(nodes, SIGCONT);
}

void Scene::cut(const Nodes& from, const Nodes& to) {
  note(fmt::format("cut {} > {}", list(from), list(to)));
  cuts_.push_back(cluster.relay().cut(from, to));
}

void Scene::cut_at_random(const Nodes& one_side, const Nodes& other_side) {
  const uint64_t ways = random.below(3);
  if (ways != 0) cut(one_side, other_side);
  if (ways != 1) cut(other_side, one_side);
}

void Scene::heal() {
  note("heal");
  cuts_.clear();
}

void Scene::operate(std::string_view method, const std::string& path, const google::protobuf::Message* body,
                    Nanos withheld) {
  note(path);
  const Status done = cluster.operate(method, path, lab_now() + kPatience, body, withheld);
  if (!done) stuck.push_back(fmt::format("{}: {}", path, done.error().message));
}

void Scene::wait(double least_seconds, double most_seconds) {
  sleep_until(lab_now() + std::llround(random.between(least_seconds, most_seconds) * kSecond));
}

void Scene::wait_until(const std::string& what, const std::function<Status()>& done, Nanos patience) {
  const Nanos deadline = lab_now() + patience;
  for (Status state; !(state = done()); sleep_until(lab_now() + kPollEvery)) {
    if (lab_now() > deadline) return stuck.push_back(fmt::format("{}: {}", what, state.error().message));
  }
}

void Scene::mark() { marked = lab_now(); }

void Scene::touch(const Nodes& nodes) {
  const bool everyone = nodes == cluster.all();
  const auto listed = everyone ? Result<pb::ChainList>(Error{}) : cluster.chains();
  if (!listed) {
    for (const pb::ChainSpec& chain : cluster.settings().chains) touched.insert(chain.name());
    return;
  }
  for (const pb::ChainInfo& chain : listed->chains()) {
    if (uses(chain, nodes)) touched.insert(chain.spec().name());
  }
}

void Scene::note(const std::string& what) {
  constexpr size_t kDateLength = 11;
  notes.push_back(fmt::format("{} {}", format_time(lab_now()).substr(kDateLength), what));
}

}  // namespace cw::lab
