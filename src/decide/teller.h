#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "decide/matching.h"

namespace cw::decide {

// What a hop's instances know at the end of a tick.
struct Outlook {
  Nanos read = kForever;       // No exit that is yet to be read came before this.
  Nanos owed = kForever;       // No entry from before this can still go missing...
  Nanos traced = kForever;     // ...and none whose bytes have turned up below can still give a clue.
  Nanos entry_gap = kLongAgo;  // How far gaps reach.
  Nanos exit_gap = kLongAgo;
  Nanos gaps_from = kForever;  // When the latest unbroken series of them began.
  // Since when each stream has not drained, by digest and by connection.
  boost::unordered_flat_map<uint64_t, Nanos> streams;
};

// Turns halves into findings. A half waits until its other half, if it is a lone packet's, would be proven
// too.
class Teller {
 public:
  explicit Teller(const Chain& chain) : chain_(chain), matching_(chain) {}

  void add(Half half, Fates& fates);

  // Names an untold extra half after `suspect`, an entry that is not proven missing. Returns whether one
  // fitted.
  bool add_clue(const Half& suspect, bool is_owed, Fates& fates);

  void add_blocked(int hop, Id entry, Fates& fates);

  // Ends a tick.
  void tell(Nanos now, std::span<const Outlook> hops, Fates& fates, Output& out);
  void forget(Nanos now, size_t most);

  bool idle() const { return untold_.empty() && blocked_.empty(); }
  bool has_news() const { return !untold_.empty(); }
  Nanos told_through() const;
  size_t size() const { return matching_.size(); }
  size_t bytes() const { return matching_.bytes(); }
  void rename(const std::function<void(Names&)>& rename) { matching_.rename(rename); }
  void transfer(Archive& archive, Fates& fates, Nanos now);

 private:
  using Number = Matching::Number;

  struct Kept {
    int hop = 0;
    Id entry = Id::kNone;
  };

  bool is_late_arrival(const Half& a, const Half& b) const;
  bool is_ready(const Half& half, Nanos now, std::span<const Outlook> hops) const;
  Number partner_of(Number number) const;
  bool is_hidden(Number number, Number partner, Output& out) const;
  std::optional<Finding> describe(Number number, Number partner, Nanos now, std::span<const Outlook> hops,
                                  const Fates& fates) const;
  void close(Number number, Fates& fates, Output& out);
  Finding of_pair(const Half& missing, const Half& extra) const;
  Finding of_missing(const Half& half, std::span<const Outlook> hops) const;
  Finding of_extra(const Half& half, std::span<const Outlook> hops) const;

  Chain chain_;
  Matching matching_;
  std::map<Number, bool> untold_;  // Whether each counts as a finding.
  std::vector<Kept> blocked_;
};

}  // namespace cw::decide
