#pragma once

#include "ledger/expiry.h"

// What a restore does to a verdict group. base/restore_stamp.h has the idea.
namespace cw::ledger {

// Whether a claim is a chain's first since a restore.
bool follows_restore(const pb::ChainHead& head, uint64_t assignment);

// Skips the chain's numbers up to `stamp`, and there appends the record of the span whose verdicts are lost.
// That begins at its last verdict, or if it has none at `added_at`.
void record_loss(ChainList& chain, uint64_t stamp, Nanos added_at, Transaction& transaction);

// For each verdict of a chain. That record is dated by the restore, but the lost verdicts were by the tagger.
// So their dates reach on to that of the first block, or end of a log, that follows it.
void note_lost_span(const Verdict& verdict, uint64_t sequence, pb::ChainHead& head);

// Release 0.3.0 noted a restore only by the numbers that it skipped. The chain's assignment then became the
// restore's stamp, as did its sequence number and incident position, and has since risen by one with each
// move.
inline bool has_unnoted_loss(const pb::ChainHead& head) {
  return head.skipped() != 0 && head.loss_end() == 0;
}

// No verdict that a restore has lost had this number or a later one. The list ends at `end`.
inline uint64_t loss_end_of(const pb::ChainHead& head, uint64_t end) {
  return has_unnoted_loss(head) ? std::min(head.assignment() + 1, end) : head.loss_end();
}

// The same for incidents' positions.
inline uint64_t lost_incident_of(const pb::ChainHead& head) {
  return has_unnoted_loss(head) ? std::min(head.assignment() + 1, head.last_incident())
                                : head.lost_incident();
}

// How far a copy of a group had got, by its rows and the commands that follow them.
class Reach {
 public:
  void note_row(std::string_view key, const std::string& value);
  void note_command(std::string_view bytes);

  uint64_t last_stamp() const { return last_stamp_; }
  ChainId last_chain() const { return last_chain_; }
  // Of the last command in the rows, by its leader's wall clock. Early releases kept none.
  std::optional<Nanos> date() const;

 private:
  uint64_t last_stamp_ = 0;
  ChainId last_chain_ = 0;
  Nanos clock_ = 0;
  pb::Calendar calendar_;
};

// The first command of a group that a restore has founded.
std::string restore_command(uint64_t stamp);

// Applies it. Takes every chain from its owner, and makes the group's counters leap.
void disown_chains(Chains& chains, uint64_t stamp, Transaction& transaction);

}  // namespace cw::ledger
