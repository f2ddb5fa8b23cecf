#pragma once

#include "decide/fates.h"

namespace cw::decide {

// The packets that a function has let out after they counted as blocked, until their fates are known. Their
// entries have been vouched for, so no claim follows them.
class Released {
 public:
  void add(Id exit, const Seen& seen);

  // Call it in each tick, before the fates are trimmed. It puts out those that did not arrive.
  void resolve(const Fates& fates, Output& out);

  Nanos first() const { return first_; }  // When the earliest came out, or kForever.
  bool empty() const { return packets_.empty(); }
  size_t bytes() const { return packets_.capacity() * sizeof(Packet); }
  void rename(const std::function<void(Names&)>& rename);
  void transfer(Archive& archive, Fates& fates, size_t hops);

 private:
  struct Packet {
    Id exit = Id::kNone;
    Seen seen;
  };

  std::vector<Packet> packets_;
  Nanos first_ = kForever;
};

}  // namespace cw::decide
