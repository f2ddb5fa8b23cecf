#pragma once

#include <map>
#include <variant>

#include "base/verdict_text.h"

namespace cw::cli {

// Turns verdicts into compact lines, in which a flow's consecutive tampered blocks are one incident. Unless
// live, an incident stands where its last block did, so later lines wait until it is known to be over.
class VerdictPrinter {
 public:
  struct Options {
    bool colour = false;
    bool live = false;  // Show every block at once, and the sum of an incident once it is over.
  };

  VerdictPrinter(std::string chain, Options options) : chain_(std::move(chain)), options_(options) {}

  // Each returns the lines that are now due. `now` is monotonic, and matters only if live.
  std::string add(const Verdict& verdict, Nanos now);
  std::string pass_time(Nanos now);
  std::string finish();

 private:
  struct Incident {
    Verdict sum;  // Its `block` is the last.
    uint64_t first_block = 0;
    Nanos grew_at = 0;
    uint64_t place = 0;  // Of its last block.

    // Returns false if the verdict does not continue it.
    bool grow(const Verdict& verdict);
  };

  using FlowKey = std::pair<LogId, uint64_t>;
  using Line = std::variant<std::string, FlowKey>;  // Final, or that of an open incident.

  std::string show(const Incident& incident) const;
  std::string put(uint64_t place, std::string line);
  std::string close(FlowKey flow);
  std::string release(size_t most_held);

  std::string chain_;
  Options options_;
  std::map<FlowKey, Incident> open_;
  std::map<uint64_t, Line> held_;  // By place. Empty if live.
  uint64_t place_ = 0;
};

}  // namespace cw::cli
