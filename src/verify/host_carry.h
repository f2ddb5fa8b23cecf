#pragma once

#include "tap/pull.h"
#include "verify/fold_board.h"
#include "verify/spell_carry.h"

namespace cw::verify {

// A round whose packets carry the fold of its own MAC and its guests'.
//
// The first try has the shares that this verifier worked out. If one is missing or the timing is against
// them, it asks the tagger for the true ones, and tries again if they differ. So it never waits for a guest,
// and what it tells the tagger and its tenant comes from the true MAC whatever befell them.
class HostCarry : public SpellCarry {
 public:
  // `run` ends the round. `keys` must outlast it.
  HostCarry(const FoldBoard::Desk& desk, const timing::Keys& keys, uint32_t mac_bits, LogId log, uint64_t run,
            const tap::Round& round, const timing::Mac& own);

  void catch_up(const timing::PathModel& path) override;
  void finish() override;
  void note_progress(const TimingProgress& progress) override;

  // Call it after each pass over the logs.
  std::optional<tap::Question> take_question() override;
  void answer(const tap::Evidence& evidence) override;

  Nanos confirmed_at(uint64_t flow) const override {
    return is_own() ? SpellCarry::confirmed_at(flow) : kForever;
  }
  bool may_confirm(uint64_t flow) const override { return is_own() && SpellCarry::may_confirm(flow); }
  void end() override {}  // Its guests may still need it.

 private:
  bool may_try_again() const override { return !answered_; }
  bool in_doubt() const override;
  bool is_own() const { return shares_.empty() || shares_.front() == own_; }
  void publish();

  FoldBoard::Desk desk_;
  timing::Keys keys_;
  tap::Question question_;
  std::vector<tap::Seat> guests_;
  std::shared_ptr<FoldBoard::Fold> fold_;
  tap::Sum own_;
  std::vector<tap::Sum> shares_;  // As in tap::Round, of the MAC that it tries. Empty while one is missing.
  bool new_shares_ = false;
  bool looked_again_ = false;
  bool asked_ = false;
  bool answered_ = false;
  bool told_final_ = false;
};

}  // namespace cw::verify
