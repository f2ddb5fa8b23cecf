#pragma once

#include <deque>
#include <optional>

#include "permit/recent_table.h"
#include "tap/ties.h"
#include "verify/copy_names.h"
#include "verify/harmed_pieces.h"
#include "verify/limits.h"

namespace cw::verify {

// Turns the packets that left a function back into those that entered it, by its witness's ties.
//
// It acts once the link after the function has been matched, which so compares packets as they left. The
// function's hop and all above it then see no change but what was not allowed.
class Untier {
 public:
  // `names` is told of every packet that passes `point`.
  Untier(const Key& chain_key, CopyNames& names, uint8_t point, HarmedPieces::Find find)
      : code_(chain_key), names_(names), point_(point), pieces_(std::move(find)) {}

  void add(RunId run, tap::Ties ties) { waiting_.emplace_back(run, std::move(ties)); }

  // The last `count` traces of `stream` are the packets of this run. It may add others.
  void untie(const Segment& run, size_t count, TraceStream& stream);

  // What the witness said of a packet of that run, which has this digest now and is not kChanged.
  std::optional<tap::Edit> remark(RunId run, Digest digest) const;

  // Renames a connection that left the function between these times as it had entered. Returns whether it
  // did.
  bool rename(Nanos from, Nanos to, Tag& tag, std::optional<Connection>& connection) const;

  // The same for one that left long before. A replay may not know of it.
  bool recall(Nanos to, Tag& tag, Connection& connection) const;

  void forget_before(Nanos time);

 private:
  struct Renamed {
    Tag left;
    Tag entered;
    uint32_t tie;
  };

  struct Translation {
    Tag entered;
    Connection difference;
    Nanos since;
  };

  struct Untied {
    Segment run;
    tap::Ties ties;
    std::vector<std::pair<Digest, uint32_t>> remarks;  // Sorted.
    mutable std::vector<Renamed> renamed;              // Sorted on first use.
    mutable bool sorted = false;
  };

  void remember(Tag left, Tag entered, const packet::Fields& difference, Nanos time);

  packet::FieldCode code_;
  CopyNames& names_;
  uint8_t point_;
  HarmedPieces pieces_;
  std::deque<std::pair<RunId, tap::Ties>> waiting_;
  std::deque<Untied> untied_;
  packet::RecentTable<Translation> translations_{kLateLimit};  // By the tag that left.
};

}  // namespace cw::verify
