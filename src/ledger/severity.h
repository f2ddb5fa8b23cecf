#pragma once

#include "ledger/protocol.h"

namespace cw::ledger {

// How soon someone should look at an incident. Honest traffic on a sound cluster raises at most kInfo.
enum class Severity : uint8_t { kMinor, kInfo, kWarning, kCritical };

Severity severity_of(const pb::Incident& incident);

std::string_view severity_name(Severity severity);
Result<Severity> parse_severity(std::string_view text);

}  // namespace cw::ledger
