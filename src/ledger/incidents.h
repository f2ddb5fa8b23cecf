#pragma once

#include "ledger/protocol.h"

// What an incident is to those who read it.
namespace cw::ledger {

// kDrop is tampering in which nothing else was found. The ledger holds no kSettingsChanged.
enum class IncidentType : uint8_t {
  kTampering,
  kDrop,
  kCoverageLost,
  kSettingsChanged,
  kBlackout,
  kCongestion,
  kStalled,
  kAllBlocked,
  kSwitched
};

// A chain that loses this share of its packets has more than a network's ordinary loss.
inline constexpr double kHeavyDropRate = 0.001;

inline uint32_t bit_of(IncidentType type) { return 1U << static_cast<unsigned>(type); }

IncidentType type_of(const pb::Incident& incident);

// The greatest share of the chain's recent packets that had been dropped, at any of the incident's blocks.
double chain_drop_rate(const pb::Incident& incident);

Nanos length_of(const pb::Incident& incident);

// For how long its cause had lately left contents unknown, at the worst. Before rules 3 that is its length.
Nanos unknown_time_of(const pb::Incident& incident);

// These check all but the period.
bool matches(const pb::IncidentFilter& filter, const pb::Incident& incident);
bool matches(const pb::IncidentFilter& filter, IncidentType type);

// Also for a head that was saved before such times were kept.
pb::LatestIncidents latest_incidents(const pb::ChainHead& head);

// Moves the times that the incident bears on.
void note_latest(const pb::Incident& incident, pb::LatestIncidents& latest);

// For an incident that has just grown, with the chain's traffic as of then.
void note_heavy_drop(const pb::Incident& incident, const pb::Coverage& recent, pb::LatestIncidents& latest);

// For a chain's newest block. A time far past its end is from before the tagger's clock was set back.
void follow_clock_back(Nanos block_end, pb::LatestIncidents& latest);

// No incident of these types, given as bits or as 0 for all, ended later than this. It is kLongAgo if
// there has been none.
Nanos latest_of(const pb::LatestIncidents& latest, uint32_t types = 0);

}  // namespace cw::ledger
