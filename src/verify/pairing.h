#pragma once

#include "verify/proof.h"

namespace cw::verify {

// Gives each missing packet its fate, by finding the extra packet that is its other half.
//
// It works strictly in the order of the logs' times, so the result does not depend on how they were read. A
// packet that has copies is decided only once their window has closed, and all that cancel have been paired.
class Pairing {
 public:
  Pairing(Evidence& evidence, Copies& copies, Proof& proof)
      : evidence_(evidence), copies_(copies), proof_(proof) {}

  // Takes the next step, if there is one before this time. Every difference before it has been listed.
  bool step(Nanos listed);
  Nanos now() const { return now_; }  // There is no step left before this.

  // A missing packet that was sent by then may be the one that this extra packet, once retried, stands for.
  Nanos may_be_altered_until(uint8_t hop, const Extra& extra) const;

  // The hop that had lost an extra packet, if it is one whose fate is already decided.
  std::optional<Proof::Lost> claim_lost(uint8_t hop, const Extra& extra);

  // Tells a missing packet's home to it, and to those that wait on it.
  void set_home(Ref ref, const Home& home, bool foreign, Nanos origin);

  // The homes that a packet's records have reached, and how late the record is. For the caller to empty.
  std::vector<std::pair<Home, Nanos>> followed;

 private:
  enum class Step : uint8_t { kTry, kRetry, kDecide, kDecideBlocked };

  // Which of several missing copies an extra one is taken for: one that may have passed unlogged, or else one
  // whose loss nothing else explains, or one that a tap may have lost, or one that a function may have
  // blocked.
  enum Choice : uint8_t { kUnlogged, kUnexplained, kInDoubt, kAny };

  struct Places {
    uint64_t before;
    uint64_t after;
  };

  Nanos time_of(uint8_t hop, Step step);
  bool put_off(uint8_t hop, Step step, Nanos time);
  Nanos window_closes(uint8_t hop, const Extra& extra) const;
  Nanos latest_copy(uint8_t hop, const Extra& extra) const;
  bool cancel_copies(Digest digest);
  void try_extra(uint8_t hop);
  void find_other_half(uint8_t hop, uint64_t number);
  void retry_extra(uint8_t hop);
  std::optional<Ref> find_open(uint8_t left, const Extra& extra, Nanos sent_by, const auto& fits,
                               bool free_only = false);
  bool is_queued(const Missing& missing, const Extra& extra) const;
  bool pair_arrival(uint8_t hop, Extra& extra, Nanos sent_by);
  bool pair_changed(uint8_t hop, Extra& extra, Nanos sent_by, bool last_try);
  bool hold_as_rerouted(uint8_t hop, uint64_t number, Nanos sent_by, Choice last);
  void choose(uint8_t hop, uint64_t number);
  void choose_anew(Digest digest, CopyGroup* group, std::optional<std::pair<uint8_t, uint64_t>> retried);
  void release(uint8_t hop, uint64_t number);
  void let_go(Extra& extra);
  std::optional<Ref> find_lost(uint8_t left, uint8_t hop, const Extra& extra);
  bool claim_returned(uint8_t hop, const Extra& extra);
  bool claim_blocked(uint8_t hop, const Extra& extra);
  void decide(uint8_t hop, bool blocked);
  std::optional<uint64_t> find_altered(uint8_t hop, const Missing& missing, Nanos limit);
  std::optional<uint64_t> find_altered(uint8_t hop, const Missing& missing, Places places, Nanos since,
                                       Nanos limit);
  bool has_rival(const Missing& missing, Nanos limit) const;
  void mark_rivals(Missing& missing, const Extra& extra);
  void loosen_later_ones(Missing& missing, const Extra& extra);
  bool entered_unseen(uint8_t hop, const Extra& extra);
  void pair(Ref ref, Missing::Fate fate, uint8_t hop, Extra& extra);

  Evidence& evidence_;
  Copies& copies_;
  Proof& proof_;
  Nanos now_ = kLongAgo;    // Of the step being taken, or `ahead_` if that is later.
  Nanos ahead_ = kLongAgo;  // Before any other step, the extra packets up to this are tried.
};

}  // namespace cw::verify
