#pragma once

#include <map>

#include "ledger/machine.h"

namespace cw::node {

// A leader keeps each owner's last report for ten minutes, and a verifier picks its owner. This bounds what
// one server can make it keep.
class ReportCheck {
 public:
  static constexpr size_t kMostLives = 256;  // Of one server's verifiers, in that time.

  // Takes out what the report says of chains that its owner has not claimed. Refuses one owner too many.
  Status cut_down(const std::string& server, pb::FreshnessReport& report, const ledger::Machine& machine,
                  Nanos now);

 private:
  std::map<std::string, std::map<uint64_t, Nanos>> heard_at_;  // By server and owner.
};

}  // namespace cw::node
