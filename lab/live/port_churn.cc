#include "lab/live/port_churn.h"

#include <deque>

#include "lab/cloud/fabric.h"
#include "lab/live/founding.h"

namespace cw::lab {
namespace {

// A change waits for the ledgers and then for the taps' disks, so one worker could not keep a high rate.
constexpr double kMostChangesOfAWorker = 2;
constexpr size_t kGuestsOfAWorker = 4;

class ChurnWorker {
 public:
  ChurnWorker(const Plan& plan, size_t host, std::vector<const ChainPlan*> chains, uint32_t number,
              cli::OperatorClient client)
      : plan_(plan),
        chains_(std::move(chains)),
        number_(number),
        random_(scramble(plan.workload.seed + host, number)),
        client_(std::move(client)) {}

  // A change that is not made in its turn, as in a fault, is not made up for.
  Result<PortChanges> run(MeasuredTime time, Nanos period) {
    for (Nanos next = time.from + static_cast<Nanos>(random_.below(period)); next < time.to;
         next = std::max(next + period, lab_now())) {
      sleep_until(next);
      if (guests_.size() == kGuestsOfAWorker) {
        go();
      } else if (Status came = come(); !came) {
        return came.error();
      }
    }
    sleep_until(time.to);
    return changes_;
  }

 private:
  struct Guest {
    std::string row;
    std::optional<cloud::Device> device;
  };

  bool change(std::string_view method, const std::string& row, const pb::Port* port = nullptr) {
    const Nanos start = lab_now();
    const auto answer = client_.ask_for_change(method, row, port);
    const bool is_made = answer && answer->waiting_for().empty();
    if (!is_made && changes_.failed == 0)
      fmt::print(stderr, "{} {}: {}\n", method, row, answer ? "a tap has not heard" : answer.error().message);
    changes_.add({is_made ? 1U : 0U, is_made ? 0U : 1U, is_made ? lab_now() - start : 0});
    return is_made;
  }

  // A guest starts only once its row is put. One that failed may have been saved, and is deleted too.
  Status come() {
    const ChainPlan& chain = *chains_[random_.below(chains_.size())];
    const cloud::Mac mac = cloud::mac_of_guest(number_ << 16 | ++made_);
    pb::Port port;
    port.set_interface(fmt::format("w{}vnet{}", number_, made_ % kGuestsOfAWorker));
    port.add_macs(cloud::mac_text(mac));
    Guest& guest = guests_.emplace_back(fmt::format("chains/{}/ports/guest-{}-{}/{}?tenant={}", chain.name,
                                                    number_, made_, plan_.servers[chain.servers[0]].name,
                                                    plan_.tenant_of(chain)));
    if (!change("PUT", guest.row, &port)) return {};
    Result<cloud::Device> device = cloud::Device::make(port.interface(), mac);
    if (!device) return device.error();
    guest.device = std::move(*device);
    return {};
  }

  void go() {
    guests_.front().device.reset();
    change("DELETE", guests_.front().row);
    guests_.pop_front();
  }

  const Plan& plan_;
  const std::vector<const ChainPlan*> chains_;
  const uint32_t number_;
  Random random_;
  cli::OperatorClient client_;
  std::deque<Guest> guests_;  // Oldest first.
  uint16_t made_ = 0;
  PortChanges changes_;
};

}  // namespace

PortChurn::PortChurn(const Plan& plan, const std::string& host, MeasuredTime time) {
  std::vector<const ChainPlan*> chains;
  for (const ChainPlan& chain : plan.chains) {
    if (plan.servers[chain.servers[0]].host == host) chains.push_back(&chain);
  }
  if (chains.empty() || !plan.changes_ports(host)) return;
  const double rate = plan.workload.port_changes;
  const auto workers = static_cast<uint32_t>(std::ceil(rate / kMostChangesOfAWorker));
  const size_t place = plan.shape.place_of(host);
  for (uint32_t number = 0; number < workers; ++number) {
    workers_.push_back(std::async(std::launch::async, [=, &plan]() -> Result<PortChanges> {
      Result<cli::OperatorClient> client = open_as_operator(plan, place + number);
      if (!client) return client.error();
      return ChurnWorker(plan, place, chains, number, std::move(*client))
          .run(time, static_cast<Nanos>(workers / rate * kSecond));
    }));
  }
}

Result<PortChanges> PortChurn::finish() {
  PortChanges all;
  for (auto& worker : workers_) {
    const Result<PortChanges> changes = worker.get();
    if (!changes) return changes;
    all.add(*changes);
  }
  return all;
}

}  // namespace cw::lab
