#pragma once

#include <map>

#include "base/verdict_text.h"

namespace cw::cli {

// Turns verdicts into compact lines, in which a flow's consecutive tampered blocks are one incident.
class VerdictPrinter {
 public:
  struct Options {
    bool colour = false;
    bool live = false;  // Show an incident's first block at once, and its range so far every few seconds.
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
    bool shown = false;
    Nanos shown_at = 0;
    Nanos grew_at = 0;
  };

  std::string show(Incident& incident) const;

  std::string chain_;
  Options options_;
  std::map<std::pair<LogId, uint64_t>, Incident> open_;
};

}  // namespace cw::cli
