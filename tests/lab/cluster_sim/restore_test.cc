#include "ledger/restore.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/restore_stamp.h"
#include "control/groups.h"
#include "control/protocol.h"
#include "control/token.h"
#include "lab/cluster_sim/cluster.h"
#include "lab/fleet/fleet.h"
#include "ledger/reads.h"
#include "raft/layout.h"
#include "tests/control/refound.h"

namespace cw::cluster_sim {
namespace {

using Node = Cluster::Node;
using Role = pb::NodeSpec;
using List = std::map<uint64_t, Verdict>;  // By sequence.
using Lists = std::vector<List>;
using fleet::Backup;

// Whole clusters under traffic, which are restored as `chainwitness restore` does it.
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
        if (!*chunk) continue;
        raft::Batch rows;
        for (const raft::pb::Row& row : (**chunk).rows()) rows.put(row.key(), row.value());
        if ((**chunk).number() == 0) backup[group] = {};
        EXPECT_TRUE(backup[group].write(rows));
        whole = (**chunk).last();
      }
    }
    return backup;
  }

  void stop_all() {
    for (Node& node : cluster_.nodes()) node.process->kill();
  }

  // By a clock that is up to half a minute off. The nodes change over in any order.
  void restore_all(const Backup& backup) {
    stop_all();
    std::vector<std::pair<pb::NodeSpec, sim::Process*>> nodes;
    for (Node& node : cluster_.nodes()) nodes.emplace_back(node.spec, node.process);
    const Nanos wall = clerk_.wall() + dice_.between(-30 * kSecond, 30 * kSecond);
    restore_ = fleet::refound(backup, nodes, {.last_restore = restore_}, wall, "", ledger::restore_command);
    for (size_t i = 0; i < nodes.size(); ++i) {
      std::swap(nodes[i], nodes[i + dice_.below(nodes.size() - i)]);
      fleet::change_over(*nodes[i].second, restore_);
      world_.run_for(dice_.between(0, kSecond));
    }
    world_.run_for(12 * kSecond);
  }

  void forget(Role::Role role) {
    for (Node* node : cluster_.nodes_in(role)) {
      node->process->kill();
      node->cache.clear();
    }
  }

  // Every disk of the first chain's group goes back 5 s. Returns its list as it was shown.
  List go_back_to_plain_copies(const std::function<void()>& meanwhile) {
    std::map<Node*, std::unique_ptr<raft::View>> copies;
    for (Node* node : ledgers_) copies[node] = node->process->disk().snapshot();
    world_.run_for(5 * kSecond);
    List shown = list_of(1);
    const raft::GroupId group = state().chain(1)->group();
    for (const auto& [node, copy] : copies) {
      node->process->kill();
      raft::Batch rows = raft::layout::erase_group(group);
      EXPECT_TRUE(copy->scan("", "", [&](std::string_view key, std::string_view value) {
        if (raft::read_ordered(key.substr(1, sizeof group)) == group) rows.put(key, std::string(value));
        return true;
      }));
      EXPECT_TRUE(node->process->disk().write(rows) && node->process->disk().sync());
    }
    meanwhile();
    for (Node& node : cluster_.nodes()) {
      if (!node.process->up()) node.process->start();
    }
    world_.run_for(10 * kSecond);
    return shown;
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
  pb::Restore restore_;
};

TEST_P(Restores, U22_TheLossOfAChainWithNoVerdictBeginsWhenItWasAdded) {
  ASSERT_TRUE(add_chain("bolt"));
  const pb::Chain chain = state().chains().back().chain();
  ASSERT_THAT(list_of(chain.id()), testing::IsEmpty());
  const Backup backup = back_up();
  stop_all();
  world_.run_for(60 * kSecond);
  restore_all(backup);
  const List list = list_of(chain.id());
  ASSERT_EQ(losses_in(list), 1);
  EXPECT_NEAR(list.begin()->second.first_time, chain.added_at(), kMillisecond);
}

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
    if (dice_.chance(0.5)) forget(Role::LEDGER);
    if (dice_.chance(0.3)) forget(Role::TAGGER);
    restore_all(backup);
    ASSERT_NO_FATAL_FAILURE(expect_resumed(saved, shown, 1));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupsInTurmoil, testing::Range(1, 25));

TEST_P(Restores, GiveNoIdAgainThatOnlyAVerdictGroupHas) {
  ChainId lost = 0;
  const Backup backup = back_up([&](raft::GroupId group) {
    if (group != control::kControlGroup && lost == 0 && add_chain("secret"))
      lost = state().next_chain_id() - 1;
  });
  ASSERT_NE(lost, 0);
  restore_all(backup);
  ASSERT_TRUE(add_chain("other"));
  EXPECT_GT(state().chain("other", "chain-50")->chain().id(), lost);
  EXPECT_EQ(state().settings().went_back(), "");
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
  for (const Role::Role role : {Role::TAGGER, Role::WITNESS, Role::EXIT}) forget(role);
  restore_all(backup);
  const List now = list_of(1);
  EXPECT_TRUE(std::ranges::any_of(
      now, [](const auto& one) { return one.first > kLeastLeap && one.second.packets > 0; }));
}

// No gateway or tap can tell, since group 0 has not gone back.
TEST_P(Restores, AVerifierNoticesPlainCopiesOfItsGroupAlone) {
  world_.run_for(15 * kSecond);  // For the replicas to spread over any spare nodes.
  const List saved = list_of(1);
  const List shown = go_back_to_plain_copies([] {});
  const List now = list_of(1);
  EXPECT_EQ(losses_in(now), 1);
  EXPECT_GT(now.size(), saved.size() + 2);
  for (const auto& [sequence, verdict] : now)
    EXPECT_TRUE(!shown.contains(sequence) || shown.at(sequence) == verdict);
}

// The ledgers and all who heard from them are as after a power cut, so nothing can tell of a loss.
TEST_P(Restores, K12_AfterPlainCopiesThatNoNodeRemembersEachLostBlockIsJudgedAgainOrRecorded) {
  world_.run_for(15 * kSecond);
  const List saved = list_of(1);
  const List shown = go_back_to_plain_copies([&] {
    for (const Role::Role role : {Role::GATEWAY, Role::VERIFIER}) forget(role);
  });
  ASSERT_GT(shown.size(), saved.size());
  const List now = list_of(1);
  EXPECT_EQ(losses_in(now), 0);
  for (const auto& [sequence, verdict] : saved) EXPECT_TRUE(now.at(sequence) == verdict) << sequence;
  for (const auto& [sequence, lost] : shown) {
    const auto stands_for_it = [&](const Verdict& told) {
      if (told.log != lost.log) return false;
      if (told.open_ended)
        return told.flow == kPoolFlow || (told.flow == lost.flow && told.block <= lost.block);
      const bool is_vouched_for = told.outcome == Outcome::kClean || told.intact;
      return told.flow == lost.flow && told.block == lost.block &&
             !(is_vouched_for && lost.outcome == Outcome::kTampered);
    };
    EXPECT_TRUE(lost.packets == 0 || std::ranges::any_of(now | std::views::values, stands_for_it))
        << sequence;
  }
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
