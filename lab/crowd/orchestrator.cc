#include "lab/crowd/orchestrator.h"

#include "lab/live/station_runner.h"
#include "lab/traffic/random.h"

namespace cw::crowd {
namespace {

constexpr int kChangesForAWorker = 2;  // A second. It waits for each, so a slower API shows as a lower rate.
constexpr Nanos kAskAgainAfter = 500 * kMillisecond;

std::string port_id(uint32_t guest) { return fmt::format("guest-{}", guest); }

uint64_t share_of(const std::string& port) { return std::hash<std::string>()(port); }

}  // namespace

uint64_t sum_of_ports(const pb::Chain& chain) {
  uint64_t sum = 0;
  for (const pb::Port& port : chain.ports()) sum += share_of(port.id());
  return sum;
}

Result<std::unique_ptr<Orchestrator>> Orchestrator::start(const Shape& shape, const Cluster& cluster,
                                                          const Scoreboard& scores, int changes_per_second) {
  std::unique_ptr<Orchestrator> made(new Orchestrator(shape, scores));
  const int workers =
      std::min((changes_per_second + kChangesForAWorker - 1) / kChangesForAWorker, shape.chains);
  for (int worker = 0; worker < workers; ++worker) {
    auto http = cluster.connect(worker);
    if (!http) return http.error();
    made->workers_.emplace_back([=, &self = *made, client = cli::OperatorClient(std::move(*http), false)](
                                    const std::stop_token& stop) mutable {
      self.work(stop, client, worker, workers, workers * kSecond / changes_per_second);
    });
  }
  return made;
}

Orchestrator::~Orchestrator() {
  for (std::jthread& worker : workers_) worker.request_stop();
}

void Orchestrator::measure(Nanos from, Nanos to) {
  const std::scoped_lock lock(mutex_);
  from_ = from;
  to_ = to;
}

Orchestrator::Tally Orchestrator::tally() const {
  const std::scoped_lock lock(mutex_);
  return tally_;
}

void Orchestrator::work(const std::stop_token& stop, cli::OperatorClient& client, int worker, int workers,
                        Nanos period) {
  lab::Random random(lab::scramble(shape_.seed, ~worker));
  const int own_chains = (shape_.chains - worker + workers - 1) / workers;
  std::vector<Change> live;
  std::map<ChainId, uint64_t> sums;
  Nanos due = lab::lab_now() + period * worker / workers;
  for (uint32_t guest = worker; !stop.stop_requested(); guest += workers) {
    lab::sleep_until(due);
    Change change{.guest = guest};
    if (live.empty() || random.below(5) < 3) {
      const uint64_t rank = random.below(1 + random.below(1 + random.below(own_chains)));
      change.chain = static_cast<ChainId>(1 + worker + rank * workers);
      live.push_back(change);
    } else {
      std::swap(live[random.below(live.size())], live.back());
      change = {live.back().chain, live.back().guest, false};
      live.pop_back();
    }
    if (!make(stop, client, change)) return;

    const uint64_t share = share_of(port_id(change.guest));
    const uint64_t sum = sums[change.chain] += change.puts ? share : -share;
    const Scoreboard::Row& row = scores_.row(change.chain);
    if (row.ports_at_tagger != sum || row.ports_at_exit != sum)
      count_wrong(fmt::format("a tap of chain {} lacks a confirmed change of its ports", change.chain));
    due = std::max(due + period, lab::lab_now() - period);
  }
}

// Repeats it until it is confirmed, as the manual asks of an orchestrator.
bool Orchestrator::make(const std::stop_token& stop, cli::OperatorClient& client, const Change& change) {
  const int home = shape_.home_of(change.chain);
  const std::string path = fmt::format("chains/c{}/ports/{}/{}?tenant=t{}", change.chain,
                                       port_id(change.guest), server_host(home), home);
  pb::Port port;
  port.set_interface(fmt::format("tap{}", change.guest));
  port.add_macs(fmt::format("fa:16:{:02x}:{:02x}:{:02x}:{:02x}", change.guest >> 24, change.guest >> 16 & 255,
                            change.guest >> 8 & 255, change.guest & 255));
  for (const Nanos began = lab::lab_now(); !stop.stop_requested();
       lab::sleep_until(lab::lab_now() + kAskAgainAfter)) {
    const auto answer =
        client.ask<pb::ChangeAnswer>(change.puts ? "PUT" : "DELETE", path, change.puts ? &port : nullptr);
    if (!answer && answer.error().code != Code::kUnavailable) {
      count_wrong(fmt::format("{} was refused: {}", path, answer.error().message));
      return false;
    }
    if (!answer || !answer->waiting_for().empty()) continue;
    const Nanos now = lab::lab_now();
    const std::scoped_lock lock(mutex_);
    if (now >= from_ && now < to_) tally_.delays.add(now - began);
    return true;
  }
  return false;
}

void Orchestrator::count_wrong(std::string example) {
  const std::scoped_lock lock(mutex_);
  if (tally_.wrong++ == 0) tally_.example = std::move(example);
}

}  // namespace cw::crowd
