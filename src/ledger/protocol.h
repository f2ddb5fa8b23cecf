#pragma once

#include <algorithm>

#include "base/runtime.h"
#include "base/verdict.h"
#include "ledger.pb.h"

namespace cw::ledger {

// The newest version of commands, and of stored rows. Those of earlier formats are also good ones of these.
inline constexpr uint32_t kFormat = 2;
inline constexpr uint32_t kRowFormat = 4;

// Served by the leader of each verdict group, to a raft::GroupClient.
inline constexpr Method kWrite = 40;          // LedgerCommand -> LedgerResult
inline constexpr Method kReport = 41;         // FreshnessReport -> FreshnessReply
inline constexpr Method kReadVerdicts = 42;   // VerdictQuery -> VerdictSlice
inline constexpr Method kReadFlows = 43;      // FlowQuery -> FlowList
inline constexpr Method kPoll = 44;           // PollQuery -> PollAnswer
inline constexpr Method kReadSummaries = 45;  // SummaryQuery -> SummaryList
inline constexpr Method kReadIncidents = 46;  // IncidentQuery -> IncidentList
inline constexpr Method kReadHours = 49;      // VerdictQuery -> HourList. `from` counts hours.
inline constexpr Method kAcknowledge = 55;    // Acknowledge -> LedgerResult, with a write only for a refusal

// Served by the same leader, to its followers.
inline constexpr Method kReadClock = 56;  // ClockQuery -> ClockReading

inline constexpr uint32_t kMaxReadVerdicts = 10'000;
inline constexpr uint32_t kMaxReadFlows = 10'000;
inline constexpr uint32_t kMaxReadIncidents = 1'000;

// A reader is behind when verdicts are complete only up to a moment longer ago than this. The promise is 2 s,
// and the rest is for the word to reach the reader.
inline constexpr Nanos kBehindAfter = 1970 * kMillisecond;

// A block has no verdict until it has ended, which takes 1.5 s at most. The rest is for its way through the
// chain.
inline constexpr Nanos kBlockUnderWay = 2 * kSecond;

// Two monotonic clocks differ in rate by less than one part in this many.
inline constexpr Nanos kDriftDivisor = 500;

// A clock that loses this much more has stood still.
inline constexpr Nanos kLeastStandstill = 10 * kMillisecond;

// A report is dated at most this long after the reply from which its verifier reckoned the leader's time.
inline constexpr Nanos kLongestReckoning = kSecond;

// So that a sum of a few cannot overflow.
inline Nanos bounded(Nanos time) { return std::clamp(time, kLongAgo / 2, kForever / 2); }

inline bool is_behind(Nanos complete_at, Nanos now) { return complete_at < now - kBehindAfter; }

// How long ago a chain's verdicts were complete, in the form that messages hold.
using Age = uint32_t;
inline constexpr Age kUnknownAge = 0;

inline Age age_of(Nanos complete_at, Nanos now) {
  constexpr Nanos kLongest = kSecond * 3600 * 24 * 40;
  if (complete_at < now - kLongest) return kUnknownAge;
  return static_cast<Age>((now - std::min(complete_at, now)) / kMillisecond + 1);
}

inline Nanos moment_of(Age age, Nanos now) {
  return age == kUnknownAge ? kLongAgo : now - age * kMillisecond;
}

// An age as it is stored, rounded up. It takes one byte while a chain is on time.
inline constexpr Nanos kLagUnit = 100 * kMillisecond;
inline uint32_t lag_of(Nanos age) { return static_cast<uint32_t>((age + kLagUnit - 1) / kLagUnit); }

inline std::string pack(const Connection& connection) {
  std::string bytes;
  Writer out(bytes);
  write(out, connection);
  return bytes;
}

inline Connection unpack_connection(std::string_view bytes) {
  Reader in(bytes);
  return read_connection(in);
}

}  // namespace cw::ledger
