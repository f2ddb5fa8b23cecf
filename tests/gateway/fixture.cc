#include "tests/gateway/fixture.h"

#include <spdlog/spdlog.h>

#include "base/text.h"
#include "raft/seed.h"

namespace cw::node::test {
namespace {

constexpr Nanos kPatience = 60 * kSecond;

struct Verifier {
  Verifier(Runtime& runtime, const raft::Addresses& members, const control::Directory& directory)
      : client(runtime), sink(runtime, client, [&directory](ChainId id) {
          const pb::ChainRecord* record = directory.find_chain(id);
          return record == nullptr ? "" : record->chain().tenant();
        }) {
    for (const uint32_t group : {1, 2}) client.set_members(group, members);
  }
  raft::GroupClient client;
  ledger::Sink sink;
};

struct Gateway {
  Gateway(Runtime& runtime, const control::Directory& directory, const std::optional<Nanos>& cut_off_at)
      : api(runtime, directory, [&] { return cut_off_at.value_or(runtime.now()); }) {
    api.add_routes(router);
    api.put_in_trails = [](const auto&, const auto&, const auto&, const auto& saved) { saved(); };
  }
  TenantApi api;
  http::Router router;
};

std::unique_ptr<raft::StateMachine> make_machine(const Editions* editions, raft::GroupId,
                                                 const raft::View& state) {
  return std::make_unique<ledger::Machine>(state, ledger::Layout{.least_page = 8, .window_appends = 4},
                                           nullptr, *editions);
}

}  // namespace

void Exchange::respond(http::Response response) {
  status = response.status;
  text = response.body;
  if (!response.content_type.starts_with("text/plain")) body = Json::parse(response.body);
  ended = true;
}

void Exchange::write(std::string piece, std::function<void()> written) {
  text += piece;
  if (!written) written = [] {};
  if (ended) return;
  bytes += piece.size();
  EXPECT_TRUE(piece.ends_with('\n'));
  piece.pop_back();
  for (const std::string_view line : split(piece, '\n')) {
    on_line ? on_line(Json::parse(line)) : lines.push_back(Json::parse(line));
  }
  unwritten_.push_back(std::move(written));
  if (reading) start_reading();
}

void Exchange::start_reading() {
  reading = true;
  for (auto& written : std::exchange(unwritten_, {})) gateway_.after(0, std::move(written));
}

std::vector<Json> Exchange::lines_with(const char* member) const {
  std::vector<Json> found;
  std::ranges::copy_if(lines, std::back_inserter(found),
                       [&](const Json& line) { return line.contains(member); });
  return found;
}

Cluster::Replica::Replica(sim::Process& process, Cluster& cluster)
    : host(process, process.disk(),
           {.address = process.address(),
            .make_machine = std::bind_front(make_machine, &cluster.editions),
            .stopped = [&process](const Error&) { process.exit(); }}),
      service(
          process, host,
          [&cluster](const auto&, pb::LedgerCommand::Tick& tick) {
            tick.MergeFrom(cluster.orders);
            tick.set_retention(cluster.retention);
          },
          [&cluster](ChainId chain) { return cluster.tenant_at_ledger[chain]; }) {}

Cluster::Cluster(uint64_t seed, Edition edition) : editions{.cluster = edition}, world(seed) {
  spdlog::set_level(spdlog::level::err);
  raft::Addresses members(kReplicas);
  for (int i = 0; i < kReplicas; ++i) members[i] = fmt::format("ledger:{}", i);
  for (const std::string& address : members) {
    sim::Process& process = world.add_stopped(
        address, [this](sim::Process& self) { return std::make_shared<Replica>(self, *this); });
    for (const uint32_t group : {1, 2}) EXPECT_TRUE(raft::seed_group(process.disk(), group, members));
    process.start();
  }
  for (const uint32_t group : {1, 2}) directory.set_group(group, members);
  for (const char* tenant : {"acme", "zeta"}) directory.set_tenant(tenant, tenant);
  directory.add_chain(kWeb, "acme", "web", group_of(kWeb));
  directory.add_chain(kVoice, "acme", "voice", group_of(kVoice));
  directory.add_chain(kSecret, "zeta", "secret", group_of(kSecret));
  directory.add_chain(kOtherWeb, "zeta", "web", group_of(kOtherWeb));
  world.add("verifier:0", [this, members](sim::Process& self) {
    if (editions.cluster == kEdition) self.enter_own_edition();
    return std::make_shared<Verifier>(self, members, directory.directory());
  });
  for (const char* address : {"gateway:0", "gateway:1"}) {
    world.add(address, [this](sim::Process& self) {
      if (editions.cluster == kEdition) self.enter_own_edition();
      return std::make_shared<Gateway>(self, directory.directory(), cut_off_at);
    });
  }
  EXPECT_TRUE(world.run_until([&] { return leader(1) != nullptr && leader(2) != nullptr; }, kPatience));
}

sim::Process* Cluster::leader(uint32_t group) {
  for (int i = 0; i < kReplicas; ++i) {
    const Replica* program = replica(i).program<Replica>();
    if (program != nullptr && program->host.leads(group)) return &replica(i);
  }
  return nullptr;
}

VerdictSink& Cluster::sink() { return verifier().program<Verifier>()->sink; }

TenantApi& Cluster::api() { return gateway(0).program<Gateway>()->api; }

void Cluster::restart_gateway() {
  gateway(0).kill();
  gateway(0).start();
}

void Cluster::claim(ChainId chain) {
  sink().claim(
      chain, group_of(chain), 1,
      [this, chain] {
        const Nanos now = verifier().now();
        return complete_at.contains(chain) ? complete_at.at(chain)(now) : now;
      },
      [this, chain](const Result<SavedChain>& saved) {
        if (saved) saved_[chain] = *saved;  // It is called again if another claim displaces this one.
      });
  ASSERT_TRUE(world.run_until([&] { return saved_.contains(chain); }, kPatience));
  world.run_for(300 * kMillisecond);
}

void Cluster::save(ChainId chain, const std::vector<Verdict>& verdicts,
                   const std::vector<EnteredCount>& counts) {
  if (!saved_.contains(chain)) claim(chain);
  SavedChain& saved = saved_.at(chain);
  const uint64_t end = saved.next_sequence + verdicts.size();
  const auto is_saved = std::make_shared<bool>();
  sink().append({chain, saved.epoch, saved.next_sequence, verdicts, "", "", counts},
                [&saved, end, is_saved](const Status& status) {
                  if (status) std::tie(saved.next_sequence, *is_saved) = std::pair(end, true);
                });
  ASSERT_TRUE(world.run_until([&] { return *is_saved; }, kPatience));
}

std::shared_ptr<Exchange> Cluster::send(const std::string& target, const std::string& token, uint64_t through,
                                        const std::string& body, const char* method) {
  sim::Process& process = gateway(through);
  const auto exchange = std::make_shared<Exchange>(process);
  const http::Request request{
      body.empty() ? "GET" : method, target, {{"authorization", "Bearer " + token}}, body};
  process.after(
      0, [&process, request, exchange] { process.program<Gateway>()->router.dispatch(request, exchange); });
  return exchange;
}

std::shared_ptr<Exchange> Cluster::get(const std::string& target, const std::string& token) {
  const auto exchange = send(target, token);
  EXPECT_TRUE(world.run_until([&] { return exchange->status != 0; }, kPatience));
  return exchange;
}

std::vector<Json> column(const Json& objects, const char* member) {
  std::vector<Json> values;
  for (const Json& object : objects) values.push_back(object.value(member, Json()));
  return values;
}

}  // namespace cw::node::test
