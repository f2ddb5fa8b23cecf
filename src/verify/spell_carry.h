#pragma once

#include <memory>
#include <span>

#include "timing/reader.h"
#include "verify/carry.h"
#include "verify/trace_stream.h"

namespace cw::verify {

// One run of the tagger's log, as the timing code needs it. Times are on the tagger's clock.
struct TimedRun {
  Nanos before = kLongAgo;  // When the packet ahead of it reached the tagger.
  Nanos first = 0;
  uint32_t count = 0;
  const timing::Arrivals* arrivals = nullptr;  // Null if nothing was held.

  // In the tagger's order. Without evidence some packets may be missing.
  std::span<const Trace> traces;
};

// Reads one round's MAC from the spells for which the tagger's gate was closed.
class SpellCarry : public Carry {
 public:
  // `round` names it in reports. `path` is what earlier MACs taught.
  SpellCarry(const timing::Mac& mac, double bits, uint64_t round, const timing::PathModel& path);

  void read(const TimedRun& run);

  // What it has learned of the path. After finish() it reads no more, and has forgotten that.
  const timing::PathModel& path() const { return reader_->path(); }
  void finish();

  const timing::Report& report() const { return report_; }
  bool worth_reporting() const;

  // The tagger seems to have stopped too soon, or to be far too slow.
  bool falls_short() const;

  bool confirms(uint64_t /*flow*/, Nanos by) const override { return confirmed_at_ <= by; }
  bool may_confirm(uint64_t /*flow*/) const override { return !report_.final; }
  bool within_reach(uint64_t packets) const override;
  bool had_carriers() const override;
  void end() override { report_.final = true; }

 private:
  void read_cells(const TimedRun& run);
  void deliver(const Trace& trace, const timing::Plan& plan, int64_t start);
  bool is_later_packet(const Trace& trace, const timing::Plan& plan, int64_t start) const;

  std::unique_ptr<timing::Reader> reader_;  // Null once it has finished.
  timing::Report report_;
  double needed_bits_;
  Nanos confirmed_at_ = kForever;
  Nanos last_exit_ = kLongAgo;
  bool paused_ = false;  // The last run held nothing.
};

}  // namespace cw::verify
