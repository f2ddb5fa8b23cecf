#include "tests/raft/storm.h"

#include <algorithm>
#include <numeric>

#include "raft/layout.h"

namespace cw::raft::test {
namespace {

constexpr Nanos kStormLength = 20 * kSecond;
constexpr Nanos kCalmLength = 6 * kSecond;  // Longer than any outage, late message or client's timeout.

}  // namespace

Storm::Storm(uint64_t seed, Planted planted)
    : dice_(~seed),
      with_tours_(seed % 4 == 2),
      shape_(draw_shape(seed)),
      cluster_(shape_, seed),
      backups_(cluster_.size()) {
  std::vector<int> founders(shape_.voters);
  std::iota(founders.begin(), founders.end(), 0);
  placements_.assign(shape_.groups, {founders, {founders.begin(), founders.end()}});
  for (int i = 0; i < cluster_.size(); ++i) {
    backups_[i].push_back(cluster_.node(i).disk().image());
    cluster_.node(i).disk().set_lying(planted == Planted::kLyingDisks);
    cluster_.node(i).set_drift(static_cast<double>(dice_.between(-20'000, 20'000)));
  }
}

Shape Storm::draw_shape(uint64_t seed) {
  sim::Dice dice(seed);
  return {.voters = dice.chance(0.05) ? 1 : static_cast<int>(3 + 2 * dice.below(2)),
          .spares = static_cast<int>(dice.below(4)),
          .groups = static_cast<int>(dice.between(1, 2)),
          .limits = dice.chance(0.75) ? kTinyLimits : Limits()};
}

StormReport Storm::run() {
  cluster_.record().on_commit = [this](GroupId group, auto command) { check_saved(group, command); };
  repeat(dice_.between(10, 60) * kMillisecond, [this] { use(); });
  repeat(dice_.between(100, 900) * kMillisecond, [this] { strike(); });
  repeat(100 * kMillisecond, [this] {
    for (int group = 0; group < shape_.groups; ++group) control(group);
    note_recoveries();
  });
  cluster_.world().run_for(kStormLength);
  calm();
  cluster_.world().run_for(kCalmLength);
  check_end();

  const Record& record = cluster_.record();
  report_.violations.insert(report_.violations.begin(), record.violations.begin(), record.violations.end());
  report_.snapshots = record.reloads;
  report_.events = cluster_.world().events_run();
  return report_;
}

void Storm::repeat(Nanos mean_gap, const std::function<void()>& step) {
  cluster_.world().after(dice_.between(0, 2 * mean_gap), [this, mean_gap, step] {
    step();
    repeat(mean_gap, step);
  });
}

void Storm::use() {
  if (!stormy_) return;
  const int client = static_cast<int>(dice_.below(3));
  if (dice_.chance(0.4)) {
    cluster_.start_read(any_group(), [this](const auto& answer) { report_.reads += bool(answer); }, client);
  } else {
    cluster_.start_write(
        any_group(), fmt::format("#{}", ++commands_),
        [this](const auto& answer) { report_.acknowledged += bool(answer); }, client);
  }
}

void Storm::strike() {
  if (!stormy_ || (touring_ && dice_.chance(0.8))) return;
  ++report_.faults;
  const GroupId group = any_group();
  const int leader = cluster_.leader(group);
  const int victim = leader >= 0 && dice_.chance(0.4) ? leader : any_node();
  if (dice_.chance(0.5)) {
    const int node = any_node();
    backups_[node].push_back(cluster_.node(node).disk().image());
  }
  if (with_tours_ && !touring_ && leader >= 0 && dice_.chance(0.3)) return begin_tour(leader);
  const uint64_t draw = dice_.below(100);
  if (draw < 30) return disturb_network();
  if (draw < 55) return disturb_process(victim);
  if (draw < 68) return damage_disk(victim);
  if (draw < 73) return ambush(victim);
  if (draw < 82) return disturb_disk(victim);
  if (draw < 86) return cut_power();
  if (draw < 95) return move_group();
  if (leader >= 0) (void)cluster_.host(leader)->transfer_leadership(group, Cluster::address(any_node()));
}

void Storm::disturb_network() {
  sim::Network& network = cluster_.network();
  if (dice_.chance(0.3)) {
    const auto share = [&](double most) {
      return dice_.chance(0.5) ? 0 : most / double(dice_.between(1, 10));
    };
    network.weather = {.jitter = dice_.between(0, dice_.chance(0.5) ? kMillisecond : 30 * kMillisecond),
                       .lost = share(0.3),
                       .repeated = share(0.3),
                       .late = share(0.4)};
    return;
  }
  // Clients take sides too, so that some go on talking to a deposed leader.
  Addresses everyone{Cluster::client_address(0), Cluster::client_address(1), Cluster::client_address(2)};
  for (int i = 0; i < cluster_.size(); ++i) everyone.push_back(Cluster::address(i));
  std::array<Addresses, 2> sides;
  for (const Address& address : everyone) sides.at(dice_.chance(0.35)).push_back(address);
  if (dice_.chance(0.5)) {
    network.partition(sides[0], sides[1]);
  } else {
    for (int i = 0; i < 3 * cluster_.size(); ++i) {
      const Address& from = dice_.pick(everyone);
      network.cut(from, dice_.pick(everyone));
    }
  }
  cluster_.world().after(2 * outage(), [&network] { network.heal(); });
}

void Storm::disturb_process(int node) {
  sim::Process& process = cluster_.node(node);
  if (dice_.chance(0.4)) {
    process.pause();
    return cluster_.world().after(outage(), [&process] { process.resume(); });
  }
  dice_.chance(0.5) ? process.kill() : process.power_off();
  cluster_.world().after(outage(), [&process] { process.start(); });
}

void Storm::disturb_disk(int node) {
  sim::Process& process = cluster_.node(node);
  if (dice_.chance(0.5)) {
    process.set_disk_time(dice_.between(5, 500) * kMillisecond);
    cluster_.world().after(2 * outage(), [&process] { process.set_disk_time(kMillisecond); });
  } else if (dice_.chance(0.5)) {
    process.disk().set_full(true);
    cluster_.world().after(outage(), [&process] { process.disk().set_full(false); });
  } else {
    process.disk().fail_next_sync();
    cluster_.world().after(outage(), [&process] { process.start(); });
  }
}

void Storm::damage_disk(int node) {
  if (!roll_back(node, dice_.chance(0.3) ? sim::Disk::Image() : dice_.pick(backups_[node]))) return;
  cluster_.world().after(outage(), [this, node] { cluster_.node(node).start(); });
}

// Does nothing, and says so, if that would damage more than a minority of disks.
bool Storm::roll_back(int node, const sim::Disk::Image& image) {
  note_recoveries();
  if (!damaged_.contains(node) && std::ssize(damaged_) >= shape_.voters / 2) return false;
  for (int group = 0; group < shape_.groups; ++group) damaged_[node].insert(group);
  commands_at_damage_[node] = commands_;
  cluster_.node(node).kill();
  cluster_.node(node).disk().restore(image);
  return true;
}

// Chance alone almost never lines this up: a leader sleeps through an election, and wakes among replicas
// whose disks have gone back to when it fell asleep.
void Storm::ambush(int leader) {
  for (int i = 0; i < cluster_.size(); ++i) backups_[i].push_back(cluster_.node(i).disk().image());
  cluster_.network().isolate(Cluster::address(leader));
  cluster_.node(leader).pause();
  cluster_.world().after(dice_.between(500, 1200) * kMillisecond, [this, leader] {
    std::array<std::vector<int>, 2> sides;
    for (int i = 0, first = any_node(); i < cluster_.size(); ++i) {
      const int node = (first + i) % cluster_.size();
      const bool joins = node == leader || (stormy_ && roll_back(node, backups_[node].back()));
      sides.at(joins).push_back(node);
      if (joins) cluster_.node(node).start();
    }
    cluster_.network().heal();
    cluster_.network().partition(Cluster::addresses(sides[0]), Cluster::addresses(sides[1]));
    cluster_.node(leader).resume();
    cluster_.world().after(outage(), [this] { cluster_.network().heal(); });
  });
}

// The same, spread over time: the sleeper wakes for a moment beside one rolled-back disk, which then recovers
// among the others, and so on. Only one disk need be damaged at once for it to hear from all.
void Storm::begin_tour(int sleeper) {
  touring_ = true;
  std::vector<Stop> stops;
  for (int i = 0, first = any_node(); i < cluster_.size(); ++i) {
    const int node = (first + i) % cluster_.size();
    if (node == sleeper) continue;
    stops.push_back({node, dice_.chance(0.2) ? sim::Disk::Image() : cluster_.node(node).disk().image()});
  }
  set_apart({sleeper});
  cluster_.node(sleeper).pause();
  cluster_.world().after(kSecond, [=, this] { continue_tour(sleeper, stops); });
}

void Storm::continue_tour(int sleeper, std::vector<Stop> stops) {
  cluster_.node(sleeper).resume();
  if (stops.empty() || !stormy_) {
    touring_ = false;
    return set_apart({});
  }
  const Stop stop = std::move(stops.back());
  stops.pop_back();
  if (roll_back(stop.node, stop.disk)) cluster_.node(stop.node).start();
  set_apart({sleeper, stop.node});
  cluster_.world().after(dice_.between(80, 160) * kMillisecond, [=, this] {
    set_apart({sleeper});
    cluster_.node(sleeper).pause();
    cluster_.world().after(dice_.between(200, 900) * kMillisecond,
                           [=, this] { continue_tour(sleeper, stops); });
  });
}

// Unlike a partition, this outlasts the healing of other faults. Clients reach both sides.
void Storm::set_apart(const std::vector<int>& nodes) {
  cluster_.network().filter = [side = Cluster::addresses(nodes)](const sim::Packet& packet) {
    const bool crosses = std::ranges::count(side, packet.from) != std::ranges::count(side, packet.to);
    return crosses && packet.method == kDeliverMethod ? kForever : 0;
  };
}

void Storm::cut_power() {
  for (int i = 0; i < cluster_.size(); ++i) {
    cluster_.node(i).power_off();
    cluster_.world().after(outage(), [this, i] { cluster_.node(i).start(); });
  }
  for (int i = 0; i < 2; ++i) {
    if (dice_.chance(0.5)) damage_disk(any_node());
  }
}

void Storm::move_group() {
  Placement& placement = placements_[any_group()];
  for (int swaps = dice_.chance(0.6) ? 1 : 5; swaps > 0; --swaps) {
    const int newcomer = any_node();
    if (std::ranges::count(placement.target, newcomer) == 0) dice_.pick(placement.target) = newcomer;
  }
  placement.joined.insert(placement.target.begin(), placement.target.end());
  ++placement.version;
  if (dice_.chance(0.5)) {
    cluster_.world().after(dice_.between(0, 300 * kMillisecond), [this] { strike(); });
  }
}

void Storm::control(GroupId group) {
  const Placement& placement = placements_[group];
  for (int i = 0; i < cluster_.size(); ++i) {
    if (!cluster_.node(i).up() && !stormy_) cluster_.node(i).start();
    if (!running(i)) continue;
    Host& host = *cluster_.host(i);
    if (placement.joined.contains(i)) {
      (void)host.join(group);
    } else if (host.status(group) && host.leave(group)) {
      (void)cluster_.node(i).disk().sync();
    }
    if (host.leads(group)) (void)host.change_members(group, Cluster::addresses(placement.target));
  }
  if (placement.joined.size() > placement.target.size()) finish_move(group);
}

// The read shows that the leader which says "settled" is not a deposed one.
void Storm::finish_move(GroupId group) {
  const int leader = cluster_.leader(group);
  if (leader < 0) return;
  Placement& placement = placements_[group];
  cluster_.host(leader)->read(group,
                              [=, this, &placement, version = placement.version](const Status& current) {
                                const ReplicaStatus status = cluster_.status(leader, group);
                                if (!current || version != placement.version) return;
                                if (!status.settled || status.voters != Cluster::addresses(placement.target))
                                  return;
                                placement.joined = {placement.target.begin(), placement.target.end()};
                                ++placement.version;
                                ++report_.moves;
                              });
}

// A disk counts as damaged until each replica on it has been admitted, or erased because it is no member.
void Storm::note_recoveries() {
  for (auto& [node, groups] : damaged_) {
    const Host* host = cluster_.host(node);
    if (host == nullptr || !host->health() || !cluster_.node(node).disk().failure()) continue;
    const int index = node;
    std::erase_if(groups, [&](GroupId group) {
      const auto status = host->status(group);
      return status ? !status->recovering : !placements_[group].joined.contains(index);
    });
  }
  std::erase_if(damaged_, [](const auto& entry) { return entry.second.empty(); });
}

void Storm::calm() {
  stormy_ = false;
  cluster_.network().heal();
  cluster_.network().weather = {};
}

// A command that is applied must be on a majority of the disks, as they would be after a power cut.
void Storm::check_saved(GroupId group, std::string_view command) {
  if (!command.starts_with('#')) return;
  const int number = std::stoi(std::string(command.substr(1)));
  int copies = 0;
  for (int i = 0; i < cluster_.size(); ++i) {
    bool saved = commands_at_damage_[i] >= number;  // It may have had a copy.
    const PrefixView log(cluster_.node(i).disk().image(), layout::entry_prefix(group));
    (void)log.scan_back("", "", [&](auto, std::string_view entry) {
      saved |= entry.find(command) != entry.npos &&
               parse_message<pb::Entry>(std::string(entry))->command() == command;
      return !saved;
    });
    copies += saved;
  }
  if (2 * copies > shape_.voters) return;
  report_.violations.push_back(fmt::format("{} was applied with {} copies on disk", command, copies));
}

void Storm::check_end() {
  for (int group = 0; group < shape_.groups; ++group) {
    if (!cluster_.write("last", group) || cluster_.await_health(group) < 0) {
      report_.violations.push_back(fmt::format("group {} did not recover", group));
      continue;
    }
    for (const int node : placements_[group].target) {
      const ListMachine* machine = cluster_.machine(node, group);
      if (machine == nullptr || machine->commands() != cluster_.record().groups.at(group).commands) {
        report_.violations.push_back(fmt::format("replica {} of group {} lacks commands", node, group));
      }
    }
  }
}

}  // namespace cw::raft::test
