#pragma once

#include "ledger/protocol.h"

// Every byte of a command is sent five times, and most appends have only a verdict or two, so protobuf's tags
// and lengths would be a fifth of them. src/ledger/README.md gives the bytes.
namespace cw::ledger {

inline constexpr int kMaxWrites = 256;  // In a command.
inline constexpr int kMaxCounts = 256;  // In an append.

inline ChainId chain_of(const pb::LedgerCommand::Write& write) {
  return write.has_claim() ? write.claim().chain() : write.append().chain();
}

// Whose tenant pays for a bulk command. The largest write's, so that a small one cannot carry the rest.
ChainId paying_chain(const pb::LedgerCommand& command);

// Its appends must be relative.
std::string pack_command(const pb::LedgerCommand& command);

// Takes a command of any format, and gives the packed writes among the others. One that is too large, or has
// too many writes, is refused before it is unpacked.
Result<pb::LedgerCommand> parse_command(std::string_view bytes, int most_writes = kMaxWrites);

}  // namespace cw::ledger
