#include "lab/cluster_sim/reader.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "base/verdict_text.h"
#include "node/roles/gateway_node.h"

namespace cw::cluster_sim {
namespace {

using Json = nlohmann::json;

constexpr Nanos kPatience = 1200 * kMillisecond;
constexpr Nanos kPause = 300 * kMillisecond;  // Between requests.

}  // namespace

class Reader::Connection final : public http::Responder {
 public:
  Connection(Reader& reader, sim::Process& gateway)
      : reader_(reader), gateway_(gateway), number_(++reader.connections_) {}

  void respond(http::Response response) override {
    if (!closed() && response.status == 200) reader_.take(response.body);
    if (response.status != 200 && response.status != 503)
      reader_.report_.violate("a read was refused with {}: {}", response.status, response.body);
    end();
  }

  void begin(http::Response /*head*/) override {}

  void write(std::string piece, std::function<void()> written) override {
    if (closed()) return;
    piece.pop_back();
    for (const std::string_view line : split(piece, '\n')) reader_.take(line);
    if (written) gateway_.after(0, std::move(written));
  }

  void end() override {
    if (closed()) return;
    ++reader_.connections_;
    reader_.heard_at_ = reader_.cluster_.world().now() - kPatience + kPause;
  }

  bool closed() const override { return number_ != reader_.connections_; }

 private:
  Reader& reader_;
  sim::Process& gateway_;
  uint64_t number_;
};

Reader::Reader(Cluster& cluster, Report& report, Way way, const std::vector<Record*>& records)
    : cluster_(cluster), report_(report), way_(way), gateway_(cluster.world().dice().below(2)) {
  for (Record* record : records) positions_.push_back({record});
  connect();
  watch();
}

bool Reader::has_seen_all() const {
  return std::ranges::all_of(positions_, [](const Position& at) { return at.seen == at.record->size(); });
}

void Reader::watch() {
  sim::World& world = cluster_.world();
  const bool moves_anyway = way_ == Way::kStream && world.dice().chance(0.01);
  if (world.now() - heard_at_ >= kPatience || moves_anyway) connect();
  world.after(100 * kMillisecond, [this] { watch(); });
}

void Reader::connect() {
  sim::Process& gateway = *cluster_.nodes_in(pb::NodeSpec::GATEWAY)[++gateway_ % 2]->process;
  const auto connection = std::make_shared<Connection>(*this, gateway);
  heard_at_ = cluster_.world().now();
  if (!gateway.up()) return connection->end();
  ++report_.counts["requests"];
  gateway.after(0, [this, &gateway, connection] {
    if (connection->closed()) return;
    opened_at_ = cluster_.world().now();
    gateway.program<node::GatewayNode>()->router().dispatch(request(), connection);
  });
}

http::Request Reader::request() const {
  http::Request request{.method = "GET", .headers = {{"authorization", fmt::format("Bearer {}", kTenant)}}};
  if (positions_.size() == 1) {
    const Position& at = positions_.front();
    request.target = fmt::format("/v1/chains/{}/verdicts?{}{}{}", at.record->name(),
                                 way_ == Way::kStream ? "follow=true" : "limit=500",
                                 at.cursor.empty() ? "" : "&cursor=", at.cursor);
    return request;
  }
  Json chains;
  for (const Position& at : positions_) {
    Json& chain = chains.emplace_back(Json{{"name", at.record->name()}});
    if (!at.cursor.empty()) chain["cursor"] = at.cursor;
  }
  request.method = "POST";
  request.target = "/v1/follow";
  request.body = Json{{"chains", chains}}.dump();
  return request;
}

void Reader::take(std::string_view text) {
  const Nanos now = heard_at_ = cluster_.world().now();
  report_.fingerprint = lab::scramble(report_.fingerprint + now, std::hash<std::string_view>()(text));
  const Json object = Json::parse(text);
  if (const auto status = object.find("status"); status != object.end()) {
    const Nanos waited = now - opened_at_ - status->at("elapsed_ms").get<Nanos>() * kMillisecond;
    take_freshness(status->at("freshness"), std::max<Nanos>(waited, 0));
  } else if (const auto verdicts = object.find("verdicts"); verdicts != object.end()) {
    for (const Json& verdict : *verdicts) take_verdict(verdict);
    positions_.front().cursor = object.at("cursor");
    if (!object.at("more")) take_freshness(object.at("freshness"), 0);
  } else if (!object.contains("error")) {
    take_verdict(object);
  }
}

void Reader::take_verdict(const Json& object) {
  const auto name = [](const Position& at) { return at.record->name(); };
  const auto at = std::ranges::find(positions_, object.at("chain").get<std::string>(), name);
  const Result<Verdict> verdict = verdict_from_json(object);
  if (at == positions_.end() || !verdict) return report_.violate("a reader was sent {}", object.dump());
  const uint64_t sequence = object.at("sequence");
  at->record->show(at->seen, sequence, *verdict);
  at->seen = sequence + 1;
  at->cursor = object.at("cursor");
}

void Reader::take_freshness(const Json& freshness, Nanos waited) {
  const bool behind = freshness.at("behind");
  const Json& age = freshness.at("age_ms");
  if (!behind && (age.is_null() || age > 2000)) report_.violate("current, with an age of {}", age.dump());
  current_at_ = behind ? kLongAgo : cluster_.world().now() - waited;
  if (age.is_null()) return;
  for (const Position& at : positions_) at.record->vouch(at.seen, age.get<Nanos>() * kMillisecond + waited);
}

}  // namespace cw::cluster_sim
