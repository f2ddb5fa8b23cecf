#pragma once

#include "ledger/protocol.h"

// Every byte of a command is sent five times, and most appends have only a verdict or two, so protobuf's tags
// and lengths would be a fifth of them. docs/ledger-format.md gives the bytes.
namespace cw::ledger {

inline ChainId chain_of(const pb::LedgerCommand::Write& write) {
  return write.has_claim() ? write.claim().chain() : write.append().chain();
}

// Its appends must be relative.
std::string pack_command(const pb::LedgerCommand& command);

// Takes a command of any format, and gives the packed writes among the others.
Result<pb::LedgerCommand> parse_command(std::string_view bytes);

}  // namespace cw::ledger
