#pragma once

#include "gateway/tenant/api.h"
#include "lab/ledger/directory.h"
#include "lab/ledger/workload.h"
#include "lab/sim/world.h"
#include "ledger/service.h"
#include "ledger/sink.h"
#include "tests/ledger/fixture.h"

namespace cw::node::test {

using namespace ledger::test;
using Json = nlohmann::json;

// One response, as a client sees it.
class Exchange final : public http::Responder {
 public:
  explicit Exchange(sim::Process& gateway) : gateway_(gateway) {}

  void respond(http::Response response) override;
  void begin(http::Response head) override { status = head.status; }
  void write(std::string piece, std::function<void()> written) override;
  void end() override { ended = true; }
  bool closed() const override { return ended; }

  void start_reading();
  std::vector<Json> lines_with(const char* member) const;

  int status = 0;
  Json body;
  std::vector<Json> lines;
  std::string text;  // Of the lines, as it was written.
  std::function<void(const Json&)> on_line;
  bool ended = false;
  bool reading = true;  // If not, nothing counts as written.
  size_t bytes = 0;

 private:
  sim::Process& gateway_;
  std::vector<std::function<void()>> unwritten_;
};

// A simulated cluster: two verdict groups on five replicas, a verifier's sink and two gateways. Tenant "acme"
// has the chains "web" and "voice", in different groups, and "zeta" has "secret" and a "web" of its own. A
// tenant's token is its name.
class Cluster {
 public:
  static constexpr int kReplicas = 5;
  static constexpr ChainId kWeb = 1;
  static constexpr ChainId kVoice = 2;
  static constexpr ChainId kSecret = 3;
  static constexpr ChainId kOtherWeb = 4;

  struct Replica {
    Replica(sim::Process& process, Cluster& cluster);
    raft::Host host;
    ledger::Service service;
  };

  explicit Cluster(uint64_t seed = 1, Edition edition = kEdition);

  static uint32_t group_of(ChainId chain) { return chain == kVoice ? 2 : 1; }
  sim::Process& replica(uint64_t index) { return *world.find(fmt::format("ledger:{}", index)); }
  sim::Process& gateway(uint64_t index) { return *world.find(fmt::format("gateway:{}", index)); }
  sim::Process& verifier() { return *world.find("verifier:0"); }
  sim::Process* leader(uint32_t group);
  VerdictSink& sink();
  TenantApi& api();        // The first gateway's.
  void restart_gateway();  // The first. It then knows no group's leader.

  // Each runs the world until it is done. The verifier vouches for a claimed chain up to the present.
  void claim(ChainId chain);
  void save(ChainId chain, const std::vector<Verdict>& verdicts,
            const std::vector<EnteredCount>& counts = {});
  std::shared_ptr<Exchange> get(const std::string& target, const std::string& token = "acme");

  // Returns at once. With no body it is a GET.
  std::shared_ptr<Exchange> send(const std::string& target, const std::string& token = "acme",
                                 uint64_t through = 0, const std::string& body = "",
                                 const char* method = "POST");

  const Editions editions;
  lab::DirectoryBuilder directory;
  std::map<ChainId, std::string> tenant_at_ledger;
  Nanos retention = 0;
  pb::LedgerCommand::Tick orders;                                  // The rest of what each tick says.
  std::map<ChainId, std::function<Nanos(Nanos now)>> complete_at;  // For chains that trail the present.
  std::optional<Nanos> cut_off_at;  // When the gateways last heard from the controller, if not just now.
  sim::World world;

 private:
  std::map<ChainId, SavedChain> saved_;
};

// One member of each object.
std::vector<Json> column(const Json& objects, const char* member);

}  // namespace cw::node::test
