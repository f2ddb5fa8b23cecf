#pragma once

#include "verify/proof.h"

namespace cw::verify {

// Gives each missing packet its fate, by finding the extra packet that is its other half.
//
// It works strictly in the order of the logs' times, so the result does not depend on how they were read.
class Pairing {
 public:
  Pairing(Evidence& evidence, Copies& copies, Proof& proof)
      : evidence_(evidence), copies_(copies), proof_(proof) {}

  // Every difference before this time has been listed.
  void advance(Nanos listed);

  // The hop that had lost an extra packet, if it is one whose fate is already decided.
  std::optional<Proof::Lost> claim_lost(uint8_t hop, const Extra& extra);

  // Tells a missing packet's home to it, and to those that wait on it.
  void set_home(Ref ref, const Home& home, bool foreign, Nanos origin);

  // The homes that a packet's records have reached, and how late the record is. For the caller to empty.
  std::vector<std::pair<Home, Nanos>> followed;

 private:
  enum class Step : uint8_t { kTry, kRetry, kDecide, kDecideBlocked };

  Nanos time_of(uint8_t hop, Step step);
  void take(uint8_t hop, Step step);
  std::optional<Ref> find_open(uint8_t left, const Extra& extra, Nanos sent_by, const auto& fits,
                               bool free_only = false);
  bool pair_here(uint8_t hop, Extra& extra, Nanos sent_by);
  bool hold_as_rerouted(uint8_t hop, uint64_t number, Nanos sent_by);
  void release(uint8_t hop, uint64_t number);
  std::optional<Ref> find_lost(uint8_t left, uint8_t hop, const Extra& extra);
  bool claim_returned(uint8_t hop, const Extra& extra);
  void decide(uint8_t hop, bool blocked);
  std::optional<uint64_t> find_altered(uint8_t hop, const Missing& missing, Nanos limit);
  std::optional<uint64_t> find_altered(uint8_t hop, const Missing& missing, uint64_t slack, Nanos limit);
  void pair(Ref ref, Missing::Fate fate, uint8_t hop, Extra& extra);

  Evidence& evidence_;
  Copies& copies_;
  Proof& proof_;
  Nanos now_ = kLongAgo;  // Of the step being taken.
};

}  // namespace cw::verify
