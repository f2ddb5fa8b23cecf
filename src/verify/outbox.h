#pragma once

#include "base/edition.h"
#include "base/verdict_sink.h"
#include "verify/checkpoint.h"
#include "verify/fifo.h"

namespace cw::verify {

// Adds it to its tagger's.
void add_count(const EnteredCount& count, std::vector<EnteredCount>& sums);

// One chain's verdicts on their way to the ledger, in order.
class Outbox {
 public:
  // By bytes_at_most(). An item may pass it by one verdict, and leaves ample room for its checkpoint.
  static constexpr size_t kBatchBytes = 3 << 20;

  struct Item {
    std::vector<Verdict> verdicts;
    Mark mark;
    std::optional<Checkpoint> checkpoint;
    Nanos complete_without = kLongAgo;  // How far the chain is complete until this is saved.
    size_t bytes = 0;                   // If it is 0, add() sets it.
    std::vector<EnteredCount> counts;
  };

  struct Hooks {
    std::function<void(const Checkpoint&)> saved;
    std::function<void(const Error&)> refused;  // Nothing more is sent after it.
  };

  Outbox(VerdictSink& sink, ChainId chain, const SavedChain& saved, Hooks hooks,
         const Editions& editions = program_editions())
      : sink_(sink),
        editions_(editions),
        chain_(chain),
        epoch_(saved.epoch),
        saved_sequence_(saved.next_sequence),
        next_sequence_(saved.next_sequence),
        hooks_(std::move(hooks)) {}

  // The outbox must outlive its appends: release the chain at the sink before destroying it.
  void add(Item item);

  bool empty() const { return items_.empty(); }
  size_t unsaved_bytes() const { return unsaved_bytes_; }
  uint64_t next_sequence() const { return next_sequence_; }
  Nanos complete_through() const { return items_.empty() ? kForever : items_.front().complete_without; }

 private:
  void send();

  VerdictSink& sink_;
  const Editions& editions_;  // Marks and checkpoints take the cluster's.
  ChainId chain_;
  uint64_t epoch_;
  uint64_t saved_sequence_;
  uint64_t next_sequence_;
  size_t unsaved_bytes_ = 0;
  Hooks hooks_;
  Fifo<Item> items_;  // The first is in flight.
};

}  // namespace cw::verify
