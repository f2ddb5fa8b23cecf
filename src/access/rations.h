#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "base/time.h"

namespace cw::node {

// How much of a ledger node's time each ordinary server may take: bytes in both directions, and a price for
// each call. The busiest verifier uses a fraction of it.
class Rations {
 public:
  static constexpr size_t kBytesPerSecond = 64 << 20;  // It may use one second's worth at once.
  static constexpr size_t kBytesPerCall = 8 << 10;

  // Charges for the call, or refuses it while the server is in debt.
  Status take(const std::string& server, size_t request_bytes, Nanos now);
  void charge(const std::string& server, size_t bytes, Nanos now);

 private:
  std::map<std::string, Nanos> paid_off_at_;  // An entry for each server that has a certificate, at most.
};

}  // namespace cw::node
