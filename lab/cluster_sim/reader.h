#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/cluster_sim/record.h"
#include "net/http.h"

namespace cw::cluster_sim {

// A tenant that reads through the gateways' HTTP API, and resumes by cursor on the other one after an error
// or a silence. It must last as long as the world runs.
class Reader {
 public:
  enum class Way : uint8_t { kStream, kPages };  // Only a stream reads several chains.

  Reader(Cluster& cluster, Report& report, Way way, const std::vector<Record*>& records);

  // It was told so within the last second, and had seen all that this covers.
  bool current() const { return current_at_ > cluster_.world().now() - kSecond; }
  bool has_seen_all() const;

 private:
  class Connection;

  struct Position {
    Record* record;
    uint64_t seen = 0;
    std::string cursor;
  };

  void connect();
  void watch();
  http::Request request() const;
  void take(std::string_view text);
  void take_verdict(const nlohmann::json& object);
  void take_freshness(const nlohmann::json& freshness, Nanos waited);

  Cluster& cluster_;
  Report& report_;
  Way way_;
  std::vector<Position> positions_;
  uint64_t gateway_;
  uint64_t connections_ = 0;  // Only the latest is heard.
  Nanos opened_at_ = 0;       // When the gateway took the request.
  Nanos heard_at_ = 0;
  Nanos current_at_ = kLongAgo;
};

}  // namespace cw::cluster_sim
