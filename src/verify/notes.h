#pragma once

#include <map>
#include <tuple>

#include "verify/layout.h"
#include "verify/reported_ghosts.h"

namespace cw::verify {

// What the evidence has shown about the packets of one block.
class Notes {
 public:
  void add(const Event& event, const std::optional<Connection>& connection);

  void add_ghost(uint64_t digest) {
    if (ghosts_.size() < ReportedGhosts::kMost) ghosts_.push_back(static_cast<uint32_t>(digest));
  }
  const std::vector<uint32_t>& ghosts() const { return ghosts_; }  // The extra packets among the findings.

  bool has_findings() const { return !packets_.empty(); }
  bool has_excuse() const { return excuse_.has_value(); }

  // Drops the findings on the first link, for when the tagger's sums cannot be had: a run that was cut by its
  // marker alone may have changed packets with the next, and a guess may have taken an injected copy for a
  // rerouted packet.
  void doubt_tagger(bool reroutes_too);

  // Sets the verdict's outcome if the notes decide it, and returns whether they do.
  bool decide(const Layout& layout, Verdict& verdict) const;

 private:
  using Key = std::tuple<Kind, uint8_t, Points, std::optional<Connection>>;

  std::map<Key, uint32_t> packets_;
  std::optional<Event> excuse_;

  std::vector<uint32_t> ghosts_;
};

}  // namespace cw::verify
