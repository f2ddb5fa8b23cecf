#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "base/verdict.h"

namespace cw {

// Served by every ledger node. The request is empty, and the answer a pb::MachineTime.
inline constexpr Method kReadMachineTime = 57;

// A chain's verdicts are one list, and a verdict's sequence number is its place in it, from 0.

// What the ledger holds for a chain's next owner. Only verifiers read `mark` and `checkpoint`.
struct SavedChain {
  uint64_t epoch = 0;
  uint64_t next_sequence = 0;
  std::string mark;         // What has been decided. Replaced by every batch.
  std::string checkpoint;   // Where to replay the taps' logs from. Replaced by batches that have one.
  bool after_loss = false;  // Verdicts that followed the mark may have been shown, and lost in a restore.
  Nanos mark_age = 0;       // The mark was saved at least this long ago.
  // How long ago the checkpoint was, if the ledger has measured all that time.
  std::optional<Nanos> checkpoint_age;
  std::vector<uint64_t> timed_by;  // The machines whose clocks it has gone by since, as Runtime names them.
};

// The packets that one tagger let in while its chain was only counted. Blocks may yet have some of them.
struct EnteredCount {
  uint8_t tagger = 0;    // Its instance number.
  Nanos first_time = 0;  // On the chain's clock.
  Nanos last_time = 0;
  uint64_t packets = 0;

  bool operator==(const EnteredCount&) const = default;
};

struct VerdictBatch {
  ChainId chain = 0;
  uint64_t epoch = 0;
  uint64_t first_sequence = 0;
  std::vector<Verdict> verdicts;  // May be empty.
  std::string mark;
  std::string checkpoint;
  std::vector<EnteredCount> counts;  // At most one for each tagger.
};

// The ledger as a verifier sees it. It gathers the calls for one group into few messages, finds the
// leader and retries until it has a definite answer. Callbacks run later, on the runtime's thread.
class VerdictSink {
 public:
  // Gives the time, on the runtime's clock, before which every block that left the chain has a saved
  // verdict. The sink asks for each chain that it holds, several times a second, and tells the ledger.
  using Completeness = std::function<Nanos()>;

  virtual ~VerdictSink() = default;

  // Takes the chain's next epoch, so that no earlier owner can write. Fails with kConflict if a later
  // assignment has claimed the chain. If another claim later displaces it, `done` may run again with that
  // error.
  virtual void claim(ChainId chain, uint32_t group, uint64_t assignment, Completeness completeness,
                     std::function<void(Result<SavedChain>)> done) = 0;

  // Succeeds once a majority has the batch on disk. Fails with kConflict if the epoch is old or the batch
  // does not begin at the next sequence number. One append at a time for a chain.
  virtual void append(VerdictBatch batch, std::function<void(Status)> done) = 0;

  // Stops vouching for the chain, and drops the callbacks that are pending for it.
  virtual void release(ChainId chain) = 0;

  // The addresses of the group's ledger nodes. A ledger inside this process has none.
  virtual std::vector<std::string> replicas(uint32_t /*group*/) const { return {}; }
};

}  // namespace cw
