#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "kernel/holder.h"

namespace cw::kernel {

// A tagger's gates in the kernel, and the holder of what they divert. For one thread.
//
// They fail open. Nothing is diverted once the process has died, or has been `max_delay` late and done
// nothing. A held frame that has then been overtaken is dropped.
class Gates {
 public:
  // `program` is programs/gate.bpf.cc, and is not yet attached.
  static Result<std::unique_ptr<Gates>> open(const Program& program);

  // The chain's packets have this slot. Its schedule stays if it had it before.
  void set_chain(ChainId chain, uint32_t slot, uint32_t max_delay_us);
  void remove_chain(ChainId chain);

  // Does nothing for a chain that has not been set.
  void set_schedule(ChainId chain, const timing::Schedule& schedule);

  // Spells hold packets only until then. A program cannot tell a paused process from a sleeping one, so this
  // bounds how long into a pause a packet may be taken.
  void hold_until(Nanos time);

  // As for a Holder, but the lapses name their chains.
  bool is_settled(uint32_t note) const { return holder_.is_settled(note); }
  Holder::News take_news();
  Holder::Stats stats() const { return holder_.stats(); }

 private:
  Gates(const Program& program, const GateMaps& maps, HoldDevice device, Ring bell, Ring alarm,
        io::Descriptor stop);

  Program program_;
  GateMaps maps_;
  boost::unordered_flat_map<ChainId, uint32_t> slots_;
  std::vector<ChainId> chains_;  // By slot: the last that had it.
  Holder holder_;
};

}  // namespace cw::kernel
