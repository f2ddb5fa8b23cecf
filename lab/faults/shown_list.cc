#include "lab/faults/shown_list.h"

#include <utility>

#include "base/text.h"
#include "base/verdict_text.h"

namespace cw::lab {
namespace {

// Ages are whole milliseconds, and pass between clocks by way of messages.
constexpr Nanos kAgeSlack = 50 * kMillisecond;

}  // namespace

void ShownList::violation(const std::string& name, const Heard& heard, const std::string& why) {
  tally_.violation(name,
                   fmt::format("verdict {}, read at {}, {}: {}", heard.sequence, format_time(heard.read), why,
                               format_line(chain_, heard.verdict, false)));
}

bool ShownList::show(Pass& pass, const Heard& heard) {
  const Verdict& verdict = heard.verdict;
  if (const uint64_t due = std::exchange(pass.next, heard.sequence + 1); heard.sequence != due)
    violation("list_order", heard, fmt::format("came in place of {}", due));

  // An open-ended record has no last packet to be dated by.
  if (!verdict.open_ended && verdict.last_time + kAgeSlack < pass.complete_through)
    violation("stale_read", heard,
              "was missing from a list complete to " + format_time(pass.complete_through));

  if (heard.sequence < size() && digests_[heard.sequence] != heard.digest)
    violation("verdict_changed", heard, "differs from what was shown before");
  if (heard.sequence != size()) return false;
  digests_.push_back(heard.digest);
  for (const Outage& outage : outages_) {
    if (!verdict.open_ended && verdict.last_time > outage.from && heard.read < outage.to)
      violation("shown_unsaved", heard, "had no majority to save it since " + format_time(outage.from));
  }
  return true;
}

void ShownList::end_reached(const Pass& pass, uint64_t size_before) {
  if (pass.next >= size_before) return;
  tally_.violation(
      "verdict_lost",
      fmt::format("{}: {} verdicts were shown, and now it has {}", chain_, size_before, pass.next),
      size_before - pass.next);
}

}  // namespace cw::lab
