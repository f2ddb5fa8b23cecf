#include "lab/live/experiment.h"

#include <algorithm>

#include "control.pb.h"
#include "os/files.h"
#include "setup/cache_file.h"

namespace cw::lab {
namespace {

constexpr Nanos kPollEvery = 50 * kMillisecond;
constexpr Nanos kKeyPatience = 5 * kSecond;

// Strays have no packets to show that their verdicts are missing, so they are given this long.
constexpr Nanos kLeastWait = 2500 * kMillisecond;

Result<Experiment::Reader> reader_for(const Plan& plan, size_t server, const std::string& tenant,
                                      Follower::Chains chains) {
  const node::DataFolder& data = plan.settings.data;
  const Result<std::string> token = io::read_trimmed(data.tenant_token(tenant));
  if (!token) return token.error();
  std::vector<std::string> urls = plan.gateway_urls();
  std::ranges::rotate(urls, urls.begin() + server % urls.size());
  auto client = http::Client::open({.urls = urls, .token = *token, .authority = data.authority()});
  if (!client) return client.error();
  return Experiment::Reader{std::move(*client), std::move(chains)};
}

// One for each tenant that has a chain whose home is that server.
Result<std::vector<Experiment::Reader>> readers_for(const Plan& plan, size_t server) {
  std::map<std::string, Follower::Chains> by_tenant;
  for (const ChainPlan& chain : plan.chains) {
    if (chain.servers[0] == server) by_tenant[plan.tenant_of(chain)][chain.name] = chain.route.vni;
  }
  std::vector<Experiment::Reader> readers;
  for (auto& [tenant, chains] : by_tenant) {
    auto reader = reader_for(plan, server, tenant, std::move(chains));
    if (!reader) return reader.error();
    readers.push_back(std::move(*reader));
  }
  return readers;
}

Referee::Group group_of(const Route& route) {
  return route.spread ? Referee::kSpread : route.flood ? Referee::kFlooding : Referee::kLocal;
}

// By VNI. Only a tap's saved settings show them.
Result<std::map<uint32_t, Key>> read_keys(const std::filesystem::path& tagger_cache) {
  pb::SyncUpdate saved;
  if (!saved.ParseFromString(node::CacheFile::read(tagger_cache)))
    return fail(Code::kInvalid, "{} holds no settings", tagger_cache.string());
  std::map<uint32_t, Key> keys;
  for (const pb::ChainRecord& record : saved.chains()) {
    if (const Result<Key> key = Key::from_bytes(record.chain().key()))
      keys.emplace(record.chain().vni(), *key);
  }
  return keys;
}

}  // namespace

Summary lab_summary(const StationRunner& runner) {
  Summary summary;
  for (size_t number = 0; number < runner.stations(); ++number) {
    summary.add({.shed = runner.station(number).shed(),
                 .lateness = runner.station(number).lateness(),
                 .link_packets = runner.totals(number, 0).sent,
                 .link_messages = runner.totals(number, 0).messages});
  }
  return summary;
}

Status Experiment::add_host(const Plan& plan, const Network& network, const ClientFilter& filter) {
  runner_.emplace(plan.runner_options(network.host()));
  for (size_t index = 0; index < plan.servers.size(); ++index) {
    const ServerPlan& server = plan.servers[index];
    if (server.host != network.host()) continue;
    auto settings = plan.station(index);
    if (!settings) return settings.error();
    auto sockets = network.open_station(index);
    if (!sockets) return sockets.error();
    auto readers = readers_for(plan, index);
    if (!readers) return readers.error();
    for (Reader& reader : *readers) {
      if (filter) reader.client = filter(std::move(reader.client));
    }
    add_station(std::move(*settings), std::move(*sockets), *readers);
    parts_.back().tagger_cache = plan.settings.data.cache(plan.settings.nodes[server.taps.front()].name);
  }
  return {};
}

void Experiment::add_lone_station(StationSettings settings, std::vector<StageSockets> sockets,
                                  const StationRunner::Options& options, Reader reader) {
  runner_.emplace(options);
  add_station(std::move(settings), std::move(sockets), {&reader, 1});
}

void Experiment::add_station(StationSettings settings, std::vector<StageSockets> sockets,
                             std::span<Reader> readers) {
  runner_->add(std::move(sockets));
  auto referee = std::make_unique<Referee>(settings.path);
  for (const Reader& reader : readers) {
    for (const auto& [chain, vni] : reader.chains)
      referee->add_chain(vni, chain, group_of(*std::ranges::find(settings.routes, vni, &Route::vni)));
  }
  const auto on_heard = [this, referee = referee.get()](const std::string& chain, Heard heard) {
    if (listener_) listener_(chain, heard);
    referee->post(std::move(heard));
  };
  for (Reader& reader : readers) {
    if (!reader.chains.empty())
      followers_.emplace_back(std::move(reader.client), std::move(reader.chains), on_heard);
  }
  parts_.push_back({std::move(settings), std::move(referee)});
}

Status Experiment::wait_current(Nanos deadline) {
  for (const Follower& follower : followers_) {
    for (std::string why; !(why = follower.why_behind()).empty(); sleep_until(lab_now() + kPollEvery)) {
      if (lab_now() > deadline) return fail(Code::kUnavailable, "a reader is not current: {}", why);
    }
  }
  return {};
}

// A tagger saves its settings a moment after it has begun to use them.
Status Experiment::learn_tags(Part& part) {
  const Nanos deadline = lab_now() + kKeyPatience;
  std::map<uint32_t, Key> keys;
  for (Route& route : part.settings.routes) {
    if (!route.home || part.tagger_cache.empty()) continue;
    while (!keys.contains(route.vni)) {
      auto saved = read_keys(part.tagger_cache);
      if (!saved) return saved.error();
      keys = std::move(*saved);
      if (keys.contains(route.vni)) break;
      if (lab_now() > deadline) {
        return fail(Code::kUnavailable, "the checker needs the key of VNI {}, but cannot read it from {}",
                    route.vni, part.tagger_cache.string());
      }
      sleep_until(lab_now() + kPollEvery);
    }
    part.ids[route.vni] = route.connection_ids = ConnectionIds(keys.at(route.vni));
    part.referee->set_connection_ids(route.vni, route.connection_ids);
  }
  return {};
}

// A fault may have taken a cache away for now.
void Experiment::follow_keys() const {
  for (const Part& part : parts_) {
    const auto keys = read_keys(part.tagger_cache);
    if (!keys) continue;
    for (const auto& [vni, key] : *keys) {
      if (part.ids.contains(vni)) part.ids.at(vni).follow(key);
    }
  }
}

void Experiment::doubt_lapses(const Excuses& counted) {
  for (const Part& part : parts_) part.referee->doubt_lapses(counted);
}

Status Experiment::start(const Schedule& schedule) {
  for (Part& part : parts_) {
    if (Status learned = learn_tags(part); !learned) return learned;
  }
  schedule_ = schedule;
  std::vector<StationSettings> stations;
  for (Part& part : parts_) {
    part.settings.start = schedule.start;
    part.settings.stop = schedule.stop();
    part.referee->start(schedule.start, schedule.measured());
    stations.push_back(std::move(part.settings));
  }
  return runner_->start(std::move(stations), [this](size_t station, uint32_t vni, Truth truth) {
    confidant_(vni, truth);
    parts_[station].referee->post(vni, std::move(truth));
  });
}

void Experiment::stop_readers() {
  for (Follower& follower : followers_) follower.request_stop();
  followers_.clear();
}

Summary Experiment::finish(Nanos patience) {
  const Nanos stop = schedule_.stop();
  sleep_until(stop + kLeastWait);
  const auto complete = [stop](const Part& part) { return part.referee->complete_through(stop + kSecond); };
  while (lab_now() < stop + patience && !std::ranges::all_of(parts_, complete))
    sleep_until(lab_now() + kPollEvery);

  runner_->stop();
  stop_readers();
  Summary summary{.hosts = 1, .host_seconds = static_cast<double>(schedule_.length) / kSecond};
  for (Part& part : parts_) {
    part.referee->finish();
    summary.add({.local = part.referee->tally(Referee::kLocal),
                 .spread = part.referee->tally(Referee::kSpread),
                 .flooding = part.referee->tally(Referee::kFlooding)});
  }
  summary.add(lab_summary(*runner_));
  return summary;
}

}  // namespace cw::lab
