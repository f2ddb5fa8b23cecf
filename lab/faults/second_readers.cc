#include "lab/faults/second_readers.h"

#include "lab/check/chain_checker.h"
#include "lab/live/station_runner.h"

namespace cw::lab {
namespace {

// A thousand hosts' pages together must not be what loads the gateways.
constexpr Nanos kLeastPageGap = 20 * kMillisecond;
constexpr Nanos kPageGapPerHost = 5 * kMillisecond;
constexpr uint64_t kPagesPerOverstep = 25;
constexpr Nanos kReadAgainAfter = 200 * kMillisecond;

}  // namespace

SecondReaders::SecondReaders(const Plan& plan, std::vector<Tenant> tenants)
    : plan_(plan), tenants_(std::move(tenants)) {
  for (size_t tenant = 0; tenant < tenants_.size(); ++tenant) {
    for (const auto& [name, vni] : tenants_[tenant].chains)
      chains_.emplace(name, Chain{.tenant = tenant, .list = ShownList(name, outages_, tally_)});
  }
}

Result<std::unique_ptr<SecondReaders>> SecondReaders::start(const Plan& plan, const std::string& host,
                                                            std::vector<Tenant> more) {
  std::map<size_t, Follower::Chains> by_server;
  for (const ChainPlan& chain : plan.chains) {
    if (plan.servers[chain.servers[0]].host == host)
      by_server[chain.servers[0]][chain.name] = chain.route.vni;
  }
  std::vector<Tenant> tenants;
  tenants.reserve(by_server.size() + more.size());
  for (auto& [server, chains] : by_server)
    tenants.push_back({plan.servers[server].tenant, std::move(chains)});
  std::ranges::move(more, std::back_inserter(tenants));
  std::unique_ptr<SecondReaders> readers(new SecondReaders(plan, std::move(tenants)));
  if (readers->chains_.empty()) return readers;

  // An experiment's stream for server n begins at gateway n.
  const size_t next_gateway = by_server.empty() ? 0 : by_server.begin()->first + 1;
  auto streams = readers->open_clients(next_gateway);
  auto pages = readers->open_clients(next_gateway);
  auto other_pages = readers->open_clients(next_gateway + 1);
  for (const auto* clients : {&streams, &pages, &other_pages}) {
    if (!*clients) return clients->error();
  }
  SecondReaders* self = readers.get();
  for (size_t tenant = 0; tenant < streams->size(); ++tenant) {
    readers->followers_.emplace_back(
        std::move((*streams)[tenant]), readers->tenants_[tenant].chains,
        [self](const std::string& chain, const Heard& heard) { self->hear(kSecondStream, chain, heard); });
  }
  readers->poller_ = std::jthread([self, gateways = std::array{std::move(*pages), std::move(*other_pages)}](
                                      const std::stop_token& stop) { self->poll(gateways, stop); });
  return readers;
}

Result<SecondReaders::Clients> SecondReaders::open_clients(size_t first_gateway) const {
  Clients clients;
  for (const Tenant& tenant : tenants_) {
    auto client = open_gateways(plan_, plan_.settings.data.tenant_token(tenant.name), first_gateway++);
    if (!client) return client.error();
    clients.push_back(std::move(*client));
  }
  return clients;
}

void SecondReaders::hear(Reader reader, const std::string& chain, const Heard& heard) {
  const std::scoped_lock lock(mutex_);
  Chain& known = chains_.at(chain);
  ShownList::Pass& pass = known.passes[reader];
  if (heard.what == Heard::What::kVerdict) known.list.show(pass, heard);
  if (heard.what == Heard::What::kCurrent)
    pass.complete_through = std::max(pass.complete_through, heard.read - kTimely);
  if (heard.what == Heard::What::kGarbled && reader != kFirstStream)
    tally_.violation("garbled_answer", heard.problem);
}

void SecondReaders::majority_stopped() {
  const std::scoped_lock lock(mutex_);
  outages_.push_back({.from = lab_now()});
}

void SecondReaders::majority_returns() {
  const std::scoped_lock lock(mutex_);
  outages_.back().to = lab_now();
}

// Returns whether the page reached the end of the list.
Result<bool> SecondReaders::turn_page(http::Client& client, const std::string& name, ShownList::Pass& pass,
                                      std::string& cursor) {
  const Result<Page> page = read_page(client, name, cursor);
  const std::scoped_lock lock(mutex_);
  ShownList& list = chains_.at(name).list;

  // A chain that is added while the cluster runs may be unknown at first.
  if (!page && page.error().code == Code::kInvalid && list.size() > 0)
    tally_.violation("garbled_answer", page.error().message);
  if (!page) return page.error();
  for (const Heard& heard : page->verdicts) list.show(pass, heard);
  pass.complete_through = std::max(pass.complete_through, page->complete_through);
  cursor = page->cursor;
  ++tally_.checked["pages"];
  return page->at_end;
}

void SecondReaders::overstep(http::Client& client, const std::string& name) {
  const std::string& own = tenants_[chains_.at(name).tenant].name;
  const auto tenant_of = [&](const ChainPlan& chain) { return plan_.servers[chain.servers[0]].tenant; };
  const auto other =
      std::ranges::find_if(plan_.chains, [&](const auto& chain) { return tenant_of(chain) != own; });
  if (other == plan_.chains.end()) return;
  const std::vector<std::string> allowed = try_overstepping(client, name, tenant_of(*other), other->name);
  const std::scoped_lock lock(mutex_);
  for (const std::string& request : allowed)
    tally_.violation("tenants_mixed", fmt::format("{} could {}", own, request));
  ++tally_.checked["rounds_of_forbidden_requests"];
}

void SecondReaders::poll(const std::array<Clients, 2>& gateways, const std::stop_token& stop) {
  const Nanos gap = std::max<Nanos>(kLeastPageGap, kPageGapPerHost * std::ssize(plan_.shape.hosts));
  for (uint64_t round = 0, pages = 0;; ++round) {
    for (auto& [name, chain] : chains_) {
      if (stop.stop_requested()) return;
      http::Client& client = *gateways[round % gateways.size()][chain.tenant];
      (void)turn_page(client, name, chain.passes[kPages], chain.cursor);
      if (++pages % kPagesPerOverstep == 0) overstep(client, name);
      sleep_until(lab_now() + gap);
    }
  }
}

void SecondReaders::reread(Nanos deadline) {
  const Result<Clients> clients = open_clients(lab_now());
  for (auto& [name, chain] : chains_) {
    std::unique_lock lock(mutex_);
    const uint64_t shown = chain.list.size();
    lock.unlock();
    ShownList::Pass pass;
    std::string cursor;
    Result<bool> at_end = clients ? Result<bool>(false) : clients.error();
    while (clients && !(at_end && *at_end)) {
      at_end = turn_page(*(*clients)[chain.tenant], name, pass, cursor);
      if (!at_end && lab_now() > deadline) break;
      if (!at_end) sleep_until(lab_now() + kReadAgainAfter);
    }
    lock.lock();
    if (at_end) chain.list.end_reached(pass, shown);
    if (!at_end) tally_.violation("unreadable", at_end.error().message);
    tally_.checked["verdicts_reread"] += pass.next;
  }
}

Tally SecondReaders::finish(Nanos deadline) {
  for (Follower& follower : followers_) follower.request_stop();
  poller_ = {};
  followers_.clear();
  reread(deadline);
  const std::scoped_lock lock(mutex_);
  return tally_;
}

}  // namespace cw::lab
