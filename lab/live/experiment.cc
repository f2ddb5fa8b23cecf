#include "lab/live/experiment.h"

#include <sys/resource.h>

#include <algorithm>

#include "io/files.h"

namespace cw::lab {
namespace {

constexpr Nanos kPollEvery = 50 * kMillisecond;

// Strays have no packets to show that their verdicts are missing, so they are given this long.
constexpr Nanos kLeastWait = 2500 * kMillisecond;

// Each reader has a connection and an event loop.
void allow_many_files() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

Result<std::vector<Experiment::Reader>> readers_for(const Plan& plan, size_t server) {
  const Result<std::string> token =
      io::read_trimmed(plan.settings.data.tenant_token(plan.servers[server].tenant));
  if (!token) return token.error();
  const std::vector<std::string> gateways = plan.gateway_urls();
  std::vector<Experiment::Reader> readers;
  for (const ChainPlan& chain : plan.chains) {
    if (chain.servers[0] != server) continue;
    std::vector<std::string> urls = gateways;
    std::ranges::rotate(urls, urls.begin() + scramble(chain.route.vni) % urls.size());
    auto client = http::Client::open(
        {.urls = urls, .token = *token, .authority = plan.settings.data.authority(), .timeout = 2 * kSecond});
    if (!client) return client.error();
    readers.push_back({chain.route.vni, chain.name, std::move(*client)});
  }
  return readers;
}

}  // namespace

Status Experiment::add_host(const Plan& plan, const std::string& host) {
  allow_many_files();
  for (size_t index = 0; index < plan.servers.size(); ++index) {
    const ServerPlan& server = plan.servers[index];
    if (server.host != host) continue;
    auto settings = plan.station(index);
    if (!settings) return settings.error();
    auto readers = readers_for(plan, index);
    if (!readers) return readers.error();
    const StationRunner::Options options{server.listen, server.station_port, plan.workload.tick,
                                         plan.workload.source_tick};
    if (Status added = add_station(std::move(*settings), options, std::move(*readers)); !added) return added;
  }
  return {};
}

Status Experiment::add_station(StationSettings settings, const StationRunner::Options& options,
                               std::vector<Reader> readers) {
  auto runner = StationRunner::open(options, settings.path.functions.size());
  if (!runner) return runner.error();
  auto referee = std::make_unique<Referee>(settings.path);
  for (Reader& reader : readers) {
    referee->add_chain(reader.vni, reader.chain,
                       std::ranges::find(settings.routes, reader.vni, &Route::vni)->spread);
    const auto on_heard = [this, referee = referee.get(), vni = reader.vni,
                           chain = reader.chain](Heard heard) {
      if (listener_) listener_(chain, heard);
      if (!heard.problem.empty()) {
        const std::scoped_lock lock(mutex_);
        last_problem_ = heard.problem;
      }
      referee->post(vni, std::move(heard));
    };
    followers_.emplace_back(reader.chain, std::make_unique<Follower>(std::move(reader.client), reader.chain,
                                                                     reader.from_start, on_heard));
  }
  parts_.push_back({std::move(settings), std::move(referee), std::move(*runner)});
  return {};
}

Status Experiment::wait_current(Nanos deadline) {
  for (const auto& [chain, follower] : followers_) {
    for (; !follower->current(); sleep_until(lab_now() + kPollEvery)) {
      if (lab_now() < deadline) continue;
      const std::scoped_lock lock(mutex_);
      return fail(Code::kUnavailable, "the reader of {} is still behind; the last failure of any reader: {}",
                  chain, last_problem_.empty() ? "none" : last_problem_);
    }
  }
  return {};
}

void Experiment::start(const Schedule& schedule) {
  schedule_ = schedule;
  for (Part& part : parts_) {
    part.settings.start = schedule.start;
    part.settings.stop = schedule.stop();
    part.referee->start(schedule.measured());
    part.runner->start(std::move(part.settings), [referee = part.referee.get()](uint32_t vni, Truth truth) {
      referee->post(vni, std::move(truth));
    });
  }
}

void Experiment::stop_readers() {
  for (const auto& [chain, follower] : followers_) follower->request_stop();
  followers_.clear();
}

Summary Experiment::finish(Nanos patience) {
  const Nanos stop = schedule_.stop();
  sleep_until(stop + kLeastWait);
  const auto complete = [stop](const Part& part) { return part.referee->complete_through(stop + kSecond); };
  while (lab_now() < stop + patience && !std::ranges::all_of(parts_, complete))
    sleep_until(lab_now() + kPollEvery);

  for (Part& part : parts_) part.runner->stop();
  stop_readers();
  Summary summary{.hosts = 1, .host_seconds = static_cast<double>(schedule_.length) / kSecond};
  for (Part& part : parts_) {
    part.referee->finish();
    summary.add({.local = part.referee->tally(false),
                 .spread = part.referee->tally(true),
                 .shed = part.runner->shed(),
                 .link_packets = part.runner->sent(0),
                 .link_messages = part.runner->messages(0)});
  }
  return summary;
}

}  // namespace cw::lab
