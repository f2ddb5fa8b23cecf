#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/restore_stamp.h"
#include "control/groups.h"
#include "control/protocol.h"
#include "control/token.h"
#include "lab/cluster_sim/cluster.h"
#include "lab/fleet/fleet.h"
#include "ledger/reads.h"
#include "raft/layout.h"
#include "raft/members.h"
#include "raft/restore_mark.h"
#include "setup/recovery/backup_loader.h"

namespace cw::cluster_sim {
namespace {

using Node = Cluster::Node;
using Role = pb::NodeSpec;
using List = std::map<uint64_t, Verdict>;  // By sequence.
using Lists = std::vector<List>;
using Backup = std::vector<std::pair<raft::GroupId, raft::pb::Chunk>>;

// Whole clusters under traffic, whose ledgers are put back as `chainwitness restore` does it.
class Restores : public testing::TestWithParam<int> {
 protected:
  Restores() {
    spdlog::set_level(spdlog::level::err);
    clerk_.certify(fleet::identity_of(fleet::node_spec(Role::GATEWAY, 99, "clerk"), clerk_.wall()));
    world_.run_for(8 * kSecond);
    cluster_.send_traffic(200 * kSecond);
    world_.run_for(4 * kSecond);
  }

  const control::ClusterState& state() { return *cluster_.state(); }

  bool submit(const pb::ControlCommand& command) {
    std::optional<bool> done;
    cluster_.submit(command, [&](bool succeeded) { done = succeeded; });
    world_.run_until([&] { return done.has_value(); }, 60 * kSecond);
    return done.value();
  }

  Node* leader_of(raft::GroupId group) {
    for (Node* node : ledgers_) {
      if (const raft::Host* host = Cluster::host_of(*node); host != nullptr && host->leads(group))
        return node;
    }
    return nullptr;
  }

  List list_of(ChainId chain) {
    const uint32_t group = state().chain(chain)->group();
    EXPECT_TRUE(world_.run_until([&] { return leader_of(group) != nullptr; }, 20 * kSecond));
    List list;
    if (leader_of(group) == nullptr) return list;
    const auto& machine =
        dynamic_cast<ledger::Machine&>(*Cluster::host_of(*leader_of(group))->machine(group));
    pb::VerdictQuery query;
    query.set_chain(chain);
    query.set_limit(ledger::kMaxReadVerdicts);
    while (query.from() < machine.chain(chain).next_sequence()) {
      const pb::VerdictSlice slice = *ledger::read_verdicts(machine, query, 0);
      const std::vector<Verdict> verdicts = *ledger::decode_page(slice.page());
      for (int i = 0; i < slice.sequences_size(); ++i) list[slice.sequences(i)] = verdicts[i];
      query.set_from(slice.to());
    }
    return list;
  }

  Lists lists() {
    Lists all;
    for (ChainId id = 1; id <= cluster_.chains().size(); ++id) all.push_back(list_of(id));
    return all;
  }

  Backup back_up(const std::function<void(raft::GroupId)>& before_piece = [](raft::GroupId) {}) {
    raft::Addresses all;
    for (const Node* node : ledgers_) all.push_back(node->spec.rpc_address());
    Backup backup;
    for (raft::GroupId group = 0, groups = state().groups().size(); group < groups; ++group) {
      copier_.set_members(group, all);
      raft::pb::ChunkRequest request;
      for (bool whole = false; !whole;) {
        before_piece(group);
        if (request.number() == 0) request.set_transfer(dice_.next());
        std::optional<Result<raft::pb::Chunk>> chunk;
        raft::call<raft::pb::Chunk>(copier_, group, raft::kCopyMethod, request,
                                    [&](auto got) { chunk = got; });
        world_.run_until([&] { return chunk.has_value(); }, 60 * kSecond);
        request.set_number(chunk.value() ? request.number() + 1 : 0);
        if (*chunk) whole = backup.emplace_back(group, **chunk).second.last();
      }
    }
    return backup;
  }

  // Each machine's clock is up to half a minute off.
  uint64_t stamp_on(const Node& node) {
    return stamp_at(node.process->wall() + dice_.between(-30 * kSecond, 30 * kSecond));
  }

  void restore(Node& node, const Backup& backup) {
    node.process->disk().wipe();
    node::BackupLoader loader(node.process->disk(), node.spec.rpc_address());
    for (const auto& [group, chunk] : backup) ASSERT_TRUE(loader.add(group, chunk));
    ASSERT_TRUE(loader.finish(stamp_on(node)));
  }

  static void restore_in_place(Node& node, uint64_t stamp) {
    sim::Disk& disk = node.process->disk();
    const auto groups = raft::layout::list_groups(disk);
    for (const raft::GroupId group : *groups) ASSERT_TRUE(raft::put_back(disk, group, stamp, std::nullopt));
    ASSERT_TRUE(disk.sync());
  }

  void put_back_verdict_groups(const Backup& backup, bool marked) {
    for (Node* node : ledgers_) {
      sim::Disk& disk = node->process->disk();
      for (const auto& [group, chunk] : backup) {
        if (group == control::kControlGroup ||
            !raft::is_voter(chunk.position().members(), node->spec.rpc_address()))
          continue;
        if (chunk.number() == 0) (void)disk.write(raft::layout::erase_group(group));
        ASSERT_TRUE(raft::write_copy(disk, group, chunk));
        if (!chunk.last()) continue;
        ASSERT_TRUE(raft::put_back(disk, group, stamp_on(*node), chunk.position()));
        raft::RestoreMark mark(disk, group);
        ASSERT_TRUE(mark.load());
        mark.set(marked);
      }
      ASSERT_TRUE(disk.sync());
    }
  }

  void stop_ledgers() {
    for (Node* node : ledgers_) node->process->kill();
  }

  void start_ledgers() {
    std::vector<Node*> order = ledgers_;
    for (size_t i = 0; i < order.size(); ++i) {
      std::swap(order[i], order[i + dice_.below(order.size() - i)]);
      order[i]->process->start();
      world_.run_for(dice_.between(0, 2 * kSecond));
    }
    world_.run_for(8 * kSecond);
  }

  void restore_all(const Backup& backup) {
    stop_ledgers();
    for (Node* node : ledgers_) restore(*node, backup);
    start_ledgers();
  }

  void forget(Role::Role role) {
    for (Node* node : cluster_.nodes_in(role)) {
      node->process->kill();
      node->cache.clear();
      if (role != Role::LEDGER) node->process->start();
    }
  }

  static int losses_in(const List& list) {
    return std::ranges::count_if(list,
                                 [](const auto& one) { return one.second.reason == Reason::kVerdictsLost; });
  }

  // All of `kept` is there, no sequence number or block of `shown` has another verdict, and the list grows.
  void expect_resumed(const Lists& kept, const Lists& shown, int losses) {
    const Lists now = lists();
    for (size_t chain = 0; chain < now.size(); ++chain) {
      SCOPED_TRACE(fmt::format("chain {}", chain + 1));
      EXPECT_EQ(losses_in(now[chain]), losses);
      for (const auto& [sequence, verdict] : kept[chain])
        ASSERT_TRUE(now[chain].contains(sequence) && now[chain].at(sequence) == verdict) << sequence;
      std::map<std::tuple<LogId, uint64_t, uint64_t>, uint64_t> places;
      for (const auto& [sequence, verdict] : shown[chain])
        places[{verdict.log, verdict.flow, verdict.block}] = sequence;
      for (const auto& [sequence, verdict] : now[chain]) {
        ASSERT_TRUE(!shown[chain].contains(sequence) || shown[chain].at(sequence) == verdict) << sequence;
        const auto named = places.find({verdict.log, verdict.flow, verdict.block});
        ASSERT_TRUE(named == places.end() || named->second == sequence)
            << fmt::format("log {} flow {} block {} of version {} came at {}, and again at {} with reason {}",
                           verdict.log, verdict.flow, verdict.block, verdict.settings_version, named->second,
                           sequence, static_cast<int>(verdict.reason));
      }
    }
    const uint64_t evictions = cluster_.evictions();
    world_.run_for(3 * kSecond);
    // Some seeds give the taps too little memory, and a verifier waits for evidence that they have let go.
    if (cluster_.evictions() > evictions && list_of(1).size() == now[0].size()) world_.run_for(3 * kSecond);
    EXPECT_GT(list_of(1).size(), now[0].size())
        << fmt::format("{}", fmt::join(cluster_.describe_replicas(), "\n"));
  }

  void expect_no_replica_recovering() {
    for (const Node* node : ledgers_) {
      const raft::Host* host = Cluster::host_of(*node);
      ASSERT_NE(host, nullptr);
      for (const raft::GroupId group : host->groups()) EXPECT_FALSE(host->status(group)->recovering);
    }
  }

  // Its taps never start, but a verifier claims it.
  bool add_chain(const std::string& tenant) {
    pb::ControlCommand command;
    pb::ApplySpecs& specs = *command.mutable_apply();
    for (const Role::Role role : {Role::TAGGER, Role::WITNESS, Role::EXIT})
      *specs.add_nodes() = fleet::node_spec(role, 9, "elsewhere");
    specs.add_tenants()->set_name(tenant);
    specs.mutable_tenants(0)->set_token_hash(control::hash_token(tenant));
    *specs.add_chains() = fleet::chain_spec(50, 9);
    specs.mutable_chains(0)->set_tenant(tenant);
    const bool added = submit(command);
    world_.run_for(5 * kSecond);
    return added;
  }

  Cluster cluster_{static_cast<uint64_t>(GetParam())};
  sim::World& world_ = cluster_.world();
  sim::Dice& dice_ = world_.dice();
  const std::vector<Node*> ledgers_ = cluster_.nodes_in(Role::LEDGER);
  sim::Process& clerk_ = world_.add("clerk:1");
  raft::GroupClient copier_{clerk_};
};

using BackupsInTurmoil = Restores;

TEST_P(BackupsInTurmoil, HoldAllThatWasSavedBeforeThem) {
  const auto upset = [&, upsets = 0](raft::GroupId group) mutable {
    if (!dice_.chance(0.6) || ++upsets > 12) return;
    Node* leader = leader_of(group);
    pb::ControlCommand command;
    const uint64_t kind = leader == nullptr ? 0 : dice_.below(4);
    if (kind == 0) command.mutable_rotate_key()->set_name("chain-0");
    if (kind == 1) leader->process->restart();
    if (kind >= 2) command.set_drain_node((kind == 2 ? leader : dice_.pick(ledgers_))->spec.name());
    if (kind != 1) submit(command);
    world_.run_for(dice_.between(0, 2 * kSecond));
    if (kind < 2) return;
    command.set_undrain_node(std::string(command.drain_node()));
    submit(command);
  };
  std::vector<std::pair<Lists, Backup>> backups;
  for (int i = 0; i < 2; ++i) {
    Lists saved = lists();
    backups.emplace_back(std::move(saved), back_up(upset));
    world_.run_for(3 * kSecond);
  }
  if (dice_.chance(0.5)) std::ranges::reverse(backups);
  Lists shown(cluster_.chains().size());
  for (const auto& [saved, backup] : backups) {
    for (size_t chain = 0; chain < shown.size(); ++chain) shown[chain].merge(list_of(chain + 1));
    stop_ledgers();
    if (dice_.chance(0.5)) forget(Role::LEDGER);
    restore_all(backup);
    ASSERT_NO_FATAL_FAILURE(expect_resumed(saved, shown, 1));
  }
}

// These seeds give spare ledger nodes.
using BackupsAcrossAMove = Restores;

// Group 0's copy lists the node that left, and the verdict group's the one that came.
TEST_P(BackupsAcrossAMove, KeepTheNewcomersReplicaUntilItsGroupHasALeader) {
  world_.run_for(15 * kSecond);  // For the replicas to spread over the spare nodes.
  const pb::Group control = state().groups().at(control::kControlGroup);
  const pb::Group own = state().groups().at(state().chain(1)->group());
  const auto late = std::ranges::find_if(ledgers_, [&](const Node* node) {
    return control::is_member(own, node->spec.name()) && !control::is_member(control, node->spec.name());
  });
  ASSERT_NE(late, ledgers_.end());
  pb::ControlCommand drain;
  drain.set_drain_node(own.members(own.members(0).node() == (*late)->spec.name() ? 1 : 0).node());
  const Lists saved = lists();
  const Backup backup = back_up([&](raft::GroupId group) {
    if (group == control::kControlGroup || !state().draining().empty()) return;
    ASSERT_TRUE(submit(drain));
    world_.run_for(10 * kSecond);
  });
  const Lists shown = lists();
  stop_ledgers();
  for (Node* node : ledgers_) {
    restore(*node, backup);
    if (node != *late) node->process->start();
  }
  world_.run_for(4 * kSecond);
  start_ledgers();
  expect_resumed(saved, shown, 1);
}

INSTANTIATE_TEST_SUITE_P(Spares, BackupsAcrossAMove, testing::Values(3, 4, 7));
INSTANTIATE_TEST_SUITE_P(Seeds, BackupsInTurmoil, testing::Range(1, 25));

TEST_P(Restores, InPlaceKeepsAVerdictThatOnlyTheLeaderHadApplied) {
  const size_t before = list_of(1).size();
  while (list_of(1).size() == before) world_.run_for(kMillisecond);
  const Lists shown = lists();
  stop_ledgers();
  for (Node* node : ledgers_) restore_in_place(*node, stamp_on(*node));
  start_ledgers();
  expect_resumed(shown, shown, 1);
}

TEST_P(Restores, InPlaceKeepsTheNewestCopyWhateverTheClocksAndHoweverOftenItRuns) {
  Node& stale = *leader_of(state().chain(1)->group());
  stale.process->kill();
  world_.run_for(5 * kSecond);
  const Lists shown = lists();
  stop_ledgers();
  for (Node* node : ledgers_) restore_in_place(*node, stamp_on(*node));
  restore_in_place(stale, stamp_on(stale) + 3600 * kSecond / kMicrosecond);
  start_ledgers();
  expect_resumed(shown, shown, 1);
}

TEST_P(Restores, OneMachineDoesNotOverruleAHealthyMajority) {
  const Backup backup = back_up();
  world_.run_for(5 * kSecond);
  const Lists shown = lists();
  Node& node = *leader_of(state().chain(1)->group());
  node.process->kill();
  restore(node, backup);
  start_ledgers();
  expect_resumed(shown, shown, 0);
  EXPECT_EQ(state().settings().restored_at(), 0);
  expect_no_replica_recovering();
}

TEST_P(Restores, AMachineThatMissedItIsRefilledWhenItReturns) {
  world_.run_for(15 * kSecond);  // For the replicas to spread over any spare nodes.
  const Lists saved = lists();
  const Backup backup = back_up();
  world_.run_for(10 * kSecond);
  const Lists shown = lists();
  Node& absent = *leader_of(state().chain(1)->group());
  stop_ledgers();
  for (Node* node : ledgers_) {
    if (node == &absent) continue;
    restore(*node, backup);
    node->process->start();
    Cluster::host_of(*node)->write_off(absent.spec.rpc_address());
  }
  world_.run_for(4 * kSecond);
  start_ledgers();
  expect_no_replica_recovering();
  for (const raft::GroupId group : Cluster::host_of(absent)->groups())
    (void)Cluster::host_of(*leader_of(group))->transfer_leadership(group, absent.spec.rpc_address());
  world_.run_for(2 * kSecond);
  expect_resumed(saved, shown, 1);
}

TEST_P(Restores, AVerdictGroupThatIsRestoredAloneRecordsItsLoss) {
  const Lists saved = lists();
  const Backup backup = back_up();
  world_.run_for(3 * kSecond);
  const Lists shown = lists();
  stop_ledgers();
  put_back_verdict_groups(backup, true);
  start_ledgers();
  EXPECT_EQ(state().settings().restored_at(), 0);
  expect_resumed(saved, shown, 1);
}

TEST_P(Restores, GiveNoIdAgainThatOnlyAVerdictGroupHas) {
  ChainId lost = 0;
  const Backup backup = back_up([&](raft::GroupId group) {
    if (group != control::kControlGroup && lost == 0 && add_chain("secret")) lost = state().chains().size();
  });
  ASSERT_NE(lost, 0);
  stop_ledgers();
  for (const Role::Role role :
       {Role::LEDGER, Role::GATEWAY, Role::VERIFIER, Role::TAGGER, Role::WITNESS, Role::EXIT})
    forget(role);
  for (Node* node : ledgers_) restore(*node, backup);
  for (Node* node : ledgers_) node->process->start();
  ASSERT_TRUE(add_chain("other"));
  EXPECT_GT(state().chain("other", "chain-50")->chain().id(), lost);
}

TEST_P(Restores, KeepAnExpulsionThatOnlyATapRemembers) {
  const Backup backup = back_up();
  const pb::NodeSpec thief = state().node(state().chain(1)->verifier())->spec();
  pb::ControlCommand command;
  command.set_expel_server(thief.host());
  ASSERT_TRUE(submit(command));
  world_.run_for(kSecond);
  stop_ledgers();
  for (const Role::Role role : {Role::LEDGER, Role::GATEWAY, Role::VERIFIER}) forget(role);
  restore_all(backup);
  EXPECT_FALSE(state().trust().admits(thief));
  EXPECT_NE(state().chain(1)->verifier(), thief.name());
}

TEST_P(Restores, ReopenAListThatWasClosedDuringTheBackup) {
  sim::Process& tagger = cluster_.chains()[0].path.tap(0);
  const Backup backup = back_up([&](raft::GroupId group) {
    if (group == control::kControlGroup || !tagger.up()) return;
    tagger.power_off();
    pb::ControlCommand command;
    command.mutable_remove_chain()->set_name("chain-0");
    ASSERT_TRUE(submit(command));
    world_.run_for(123 * kSecond);
    ASSERT_EQ(list_of(1).rbegin()->second.reason, Reason::kChainRemoved);
  });
  tagger.start();
  restore_all(backup);
  const List now = list_of(1);
  EXPECT_TRUE(std::ranges::any_of(
      now, [](const auto& one) { return one.first > kLeastLeap && one.second.packets > 0; }));
}

// No gateway or tap can tell, since group 0 has not gone back.
TEST_P(Restores, AVerifierNoticesPlainCopiesOfItsGroupAlone) {
  world_.run_for(15 * kSecond);  // For the replicas to spread over any spare nodes.
  const List saved = list_of(1);
  const Backup backup = back_up();
  world_.run_for(5 * kSecond);
  const List shown = list_of(1);
  stop_ledgers();
  put_back_verdict_groups(backup, false);
  start_ledgers();
  const List now = list_of(1);
  EXPECT_EQ(losses_in(now), 1);
  EXPECT_GT(now.size(), saved.size() + 2);
  for (const auto& [sequence, verdict] : now)
    EXPECT_TRUE(!shown.contains(sequence) || shown.at(sequence) == verdict);
}

TEST_P(Restores, AnExpelledLedgerNodeNeverSeesTheNewKeys) {
  Node& thief = *leader_of(control::kControlGroup);
  const std::string before = state().chain(1)->chain().key();
  pb::ControlCommand command;
  command.set_expel_server(thief.spec.host());
  submit(command);
  world_.run_for(8 * kSecond);
  const std::string after = state().chain(1)->chain().key();
  EXPECT_NE(after, before);
  EXPECT_TRUE(thief.process->disk().scan("", "", [&](std::string_view, std::string_view value) {
    const auto entry = parse_message<raft::pb::Entry>(std::string(value));
    const auto logged = entry ? parse_message<pb::ControlCommand>(entry->command()) : entry.error();
    EXPECT_TRUE(value.find(after) == std::string_view::npos &&
                (!logged || logged->decisions().cut_off().empty()));
    return true;
  }));
}

TEST_P(Restores, TheCertificateClockKeepsThePaceOfTheShortestCertificate) {
  Node& exit = *cluster_.nodes_in(Role::EXIT).front();
  pb::Identity brief = exit.process->identity();
  brief.set_issued(exit.process->wall());
  brief.set_life(56 * kSecond);
  exit.process->certify(brief);
  world_.run_for(10 * kSecond);
  const Nanos before = state().trust().time();
  world_.run_for(10 * kSecond);
  EXPECT_GE(state().trust().time() - before, 7 * kSecond);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Restores, testing::Range(1, 4));

}  // namespace
}  // namespace cw::cluster_sim
