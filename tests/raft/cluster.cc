#include "tests/raft/cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

namespace cw::raft::test {
namespace {

constexpr Method kWrite = 40;
constexpr Method kRead = 41;
constexpr int kClients = 3;
constexpr Nanos kWait = 10 * kSecond;

}  // namespace

Cluster::Cluster(Shape shape, uint64_t seed) : world_(seed) {
  spdlog::set_level(spdlog::level::err);
  std::vector<int> all(shape.voters + shape.spares);
  std::iota(all.begin(), all.end(), 0);
  const Addresses founders = addresses({all.begin(), all.begin() + shape.voters});
  for (const int i : all) {
    nodes_.push_back(&world_.add_stopped(
        address(i), [this, shape](sim::Process& process) { return boot_host(process, shape.limits); }));
    for (int group = 0; i < shape.voters && group < shape.groups; ++group) {
      (void)seed_group(node(i).disk(), group, founders);
    }
    node(i).start();
  }
  for (int i = 0; i < kClients; ++i) {
    auto& process =
        world_.add(client_address(i), [](auto& self) { return std::make_shared<GroupClient>(self); });
    clients_.push_back(process.program<GroupClient>());
    for (int group = 0; group < shape.groups; ++group) clients_.back()->set_members(group, addresses(all));
  }
}

std::shared_ptr<Host> Cluster::boot_host(sim::Process& process, const Limits& limits) {
  auto owner =
      std::make_shared<Host>(process, process.disk(),
                             HostOptions{.address = process.address(),
                                         .make_machine =
                                             [this](GroupId group, const View& state) {
                                               return std::make_unique<ListMachine>(group, state, record_);
                                             },
                                         .stopped =
                                             [this, &process](const Error& error) {
                                               if (error.message != "the sync failed")
                                                 record_.violations.push_back(error.message);
                                               process.exit();
                                             },
                                         .limits = limits});
  Host& host = *owner;
  host.serve(kWrite, [&host](GroupId group, std::string command, Runtime::Reply reply) {
    host.propose(group, std::move(command), std::move(reply));
  });
  host.serve(kRead, [&host](GroupId group, const std::string&, Runtime::Reply reply) {
    host.read(group, [&host, group, reply = std::move(reply)](const Status& current) {
      if (!current) return reply(current.error());
      reply(std::to_string(static_cast<ListMachine*>(host.machine(group))->length()));
    });
  });
  return owner;
}

ListMachine* Cluster::machine(int i, GroupId group) {
  return host(i) == nullptr ? nullptr : static_cast<ListMachine*>(host(i)->machine(group));
}

ReplicaStatus Cluster::status(int i, GroupId group) {
  return host(i) == nullptr ? ReplicaStatus() : host(i)->status(group).value_or(ReplicaStatus());
}

Addresses Cluster::addresses(const std::vector<int>& nodes) {
  Addresses addresses;
  std::ranges::transform(nodes, std::back_inserter(addresses), address);
  std::ranges::sort(addresses);
  return addresses;
}

// The list only grows, so answers are linearizable if none is shorter than one given before its call began.
void Cluster::start_write(GroupId group, std::string command, Done done, int client) {
  History& history = record_.groups[group];
  auto check = [this, &history, command, floor = history.shown, done = std::move(done)](auto answer) {
    if (!answer) return done(answer.error());
    const size_t length = std::stoul(*answer);
    if (length <= floor || length > history.commands.size() || history.commands[length - 1] != command) {
      record_.violations.push_back(fmt::format("'{}' was acknowledged at the wrong place", command));
    }
    history.shown = std::max(history.shown, length);
    done(length);
  };
  clients_[client % kClients]->call(group, kWrite, std::move(command), std::move(check));
}

void Cluster::start_read(GroupId group, Done done, int client) {
  History& history = record_.groups[group];
  auto check = [this, &history, floor = history.shown, done = std::move(done)](auto answer) {
    if (!answer) return done(answer.error());
    const size_t length = std::stoul(*answer);
    if (length < floor) record_.violations.push_back(fmt::format("a read gave {} after {}", length, floor));
    history.shown = std::max(history.shown, length);
    done(length);
  };
  clients_[client % kClients]->call(group, kRead, "", std::move(check));
}

Result<size_t> Cluster::write(std::string command, GroupId group) {
  return await([&](Done done) { start_write(group, std::move(command), std::move(done)); });
}

Result<size_t> Cluster::read(GroupId group) {
  return await([&](Done done) { start_read(group, std::move(done)); });
}

Result<size_t> Cluster::await(const std::function<void(Done)>& start) {
  auto answer = std::make_shared<std::optional<Result<size_t>>>();
  start([answer](Result<size_t> result) { *answer = std::move(result); });
  world_.run_until([&] { return answer->has_value(); }, kWait);
  return answer->value_or(fail(Code::kIo, "the client never answered"));
}

int Cluster::await_leader(GroupId group) {
  world_.run_until([&] { return leader(group) >= 0; }, kWait);
  return leader(group);
}

int Cluster::await_health(GroupId group) {
  for (Nanos waited = 0; waited < kWait; waited += kTick) {
    world_.run_for(kTick);
    if (healthy(group)) return leader(group);
  }
  return -1;
}

int Cluster::leader(GroupId group) {
  int best = -1;
  for (int i = 0; i < size(); ++i) {
    if (host(i) == nullptr || node(i).paused() || !host(i)->leads(group)) continue;
    if (best < 0 || status(i, group).term > status(best, group).term) best = i;
  }
  return best;
}

bool Cluster::healthy(GroupId group) {
  const int leading = leader(group);
  if (leading < 0) return false;
  const ReplicaStatus lead = status(leading, group);
  for (int i = 0; i < size(); ++i) {
    if (!std::ranges::binary_search(lead.voters, address(i))) continue;
    const ReplicaStatus member = status(i, group);
    if (member.term != lead.term || member.recovering || member.applied != lead.committed) return false;
  }
  return lead.settled && std::ranges::all_of(lead.members, &MemberStatus::healthy);
}

}  // namespace cw::raft::test
