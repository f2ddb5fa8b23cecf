#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "kernel/brake.h"
#include "kernel/holder.h"

namespace cw::kernel {

// A tagger's gates in the kernel, and the holder of what they divert. For one thread.
//
// They fail open. Nothing is diverted once the process has been stopped or has died, and a held frame that
// is then overtaken is dropped. A process that is only late loses nothing.
class Gates {
 public:
  // `program` is programs/gate.bpf.cc, and is not yet attached.
  static Result<std::unique_ptr<Gates>> open(const Program& program);

  // The chain's packets have this slot. Its schedule stays if it had it before.
  void set_chain(ChainId chain, uint32_t slot, uint32_t max_delay_us);
  void remove_chain(ChainId chain);

  // Waits until none of the chain's packets is held, and begins no spell for a moment. Call it before the
  // program stops matching them, or later ones would pass. If that takes too long, it gives the held ones up.
  void let_go(ChainId chain);

  // Does nothing for a chain that has not been set.
  void set_schedule(ChainId chain, const timing::Schedule& schedule);

  // Spells hold packets only until then. After a pause, they do again once this has been called.
  void hold_until(Nanos time);

  // For a slot with a plain rx point.
  void add_brake(uint32_t slot) { brake_.add_slot(slot); }

  // Replaces a hold device or brake that no longer works. Call it often.
  void mend(bool interfaces_changed);
  const Status& status() const { return status_; }  // Why no spell holds a packet, if that has not helped.

  // As for a Holder, but the lapses name their chains.
  bool is_settled(uint32_t note) const { return holder_.is_settled(note); }
  Holder::News take_news();
  Holder::Stats stats() const { return holder_.stats(); }

 private:
  Gates(const Program& program, const GateMaps& maps, std::shared_ptr<HoldDevice> device, Ring bell,
        Ring alarm, io::Descriptor stop, io::Descriptor nudge);

  Program program_;
  GateMaps maps_;
  boost::unordered_flat_map<ChainId, uint32_t> slots_;
  std::vector<ChainId> chains_;  // By slot: the last that had it.
  std::shared_ptr<HoldDevice> device_;
  Status status_;
  Nanos next_mending_ = kLongAgo;
  Brake brake_;
  Sentinel sentinel_;
  Holder holder_;
};

}  // namespace cw::kernel
