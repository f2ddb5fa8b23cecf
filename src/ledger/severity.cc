#include "ledger/severity.h"

#include <fmt/ranges.h>

#include "ledger/incidents.h"

namespace cw::ledger {
namespace {

constexpr auto kNames = std::to_array<std::string_view>({"minor", "info", "warning", "critical"});

// A tap's restart, or a change of settings, leaves less than this unchecked.
constexpr Nanos kLongestRoutineGap = 10 * kSecond;

}  // namespace

Severity severity_of(const pb::Incident& incident) {
  switch (type_of(incident)) {
    case IncidentType::kDrop:
      return chain_drop_rate(incident) >= kHeavyDropRate ? Severity::kWarning : Severity::kInfo;
    case IncidentType::kCoverageLost:
      return incident.suspect() || unknown_time_of(incident) > kLongestRoutineGap ? Severity::kWarning
                                                                                  : Severity::kInfo;
    case IncidentType::kAllBlocked:
      return length_of(incident) > kLongestRoutineGap ? Severity::kWarning : Severity::kInfo;
    case IncidentType::kStalled:
      return Severity::kWarning;
    case IncidentType::kSettingsChanged:
      return Severity::kInfo;
    case IncidentType::kCongestion:
    case IncidentType::kSwitched:
      return Severity::kMinor;
    case IncidentType::kTampering:
    case IncidentType::kBlackout:
      break;
  }
  return Severity::kCritical;
}

std::string_view severity_name(Severity severity) { return kNames.at(static_cast<size_t>(severity)); }

Result<Severity> parse_severity(std::string_view text) {
  const auto* const found = std::ranges::find(kNames, text);
  if (found == kNames.end())
    return fail(Code::kInvalid, "'{}' is not a severity: {}", text, fmt::join(kNames, ", "));
  return static_cast<Severity>(found - kNames.begin());
}

}  // namespace cw::ledger
