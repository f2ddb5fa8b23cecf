#pragma once

#include <set>

#include "ledger/protocol.h"

// What a verifier may ask a ledger to save. All that passes can be applied, and shown, in bounded time and
// memory. src/ledger/README.md lists the limits.
namespace cw::ledger {

// Of a command's verdicts, by bytes_at_most(). A verifier's largest batch is well below it.
inline constexpr size_t kMaxCommandWeight = 4 << 20;

inline constexpr size_t kMaxMarkBytes = 8 << 10;  // It has a part for each tagger.
inline constexpr size_t kMaxCheckpointBytes = 4 << 20;

// Judges the writes of one command, in order. Each must be for another chain.
class WriteCheck {
 public:
  Status check(const pb::LedgerCommand::Write& write);

  // Of the verdicts that it has read.
  size_t weight() const { return weight_; }

 private:
  Status check_page(std::string_view page, bool relative);

  std::set<ChainId> chains_;
  size_t weight_ = 0;
};

}  // namespace cw::ledger
