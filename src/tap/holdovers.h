#pragma once

#include <list>

#include "packet/field_code.h"
#include "tap/absentees.h"
#include "tap/witness_ties.h"

namespace cw::tap {

// The packets that entered a function under its chain's earlier settings, and have not left. Their digests
// are by those settings' keys.
class Holdovers {
 public:
  static constexpr size_t kMostSettings = 8;  // Each costs a digest for every packet that is new.

  // `restated`: the digests are those of a packet::FieldCode. `ties` is null for a function without
  // permissions.
  void add(Absentees packets, std::unique_ptr<WitnessTies> ties, const Key& key, bool restated, Nanos now);

  // Whether this Ethernet frame is one of them. Each answers once.
  bool take(Bytes frame, Nanos time);
  bool has(Bytes frame, Nanos time);

  // Whether it is one of them with a permitted change (kForgotten) or an answer to one (kAnswer). One that
  // may no longer leave is given up, so ask this before take().
  std::optional<packet::TieKind> tie(Bytes frame, Nanos time);

  // The function may hold any packet from before this time, unless earlier settings have left theirs.
  void note_restart(Nanos time) {
    if (!is_handed_over_) restarted_at_ = time;
  }
  Nanos restarted_at() const { return restarted_at_; }

  // Whether the last settings left their ties.
  bool has_ties() const { return !batches_.empty() && batches_.back().ties; }

  // What the last settings' ties had learned, if the function may change the same things.
  std::shared_ptr<packet::Translations> translations(Permissions allowed) const {
    return has_ties() ? batches_.back().ties->translations(allowed) : nullptr;
  }

  void forget(Nanos time);

 private:
  struct Batch {
    Absentees packets;
    packet::Digester digester;
    std::unique_ptr<packet::FieldCode> field_code;
    std::unique_ptr<WitnessTies> ties;
    Nanos ended;

    std::pair<packet::Parsed, Digest> digest(Bytes frame) const;
  };

  std::list<Batch> batches_;  // Oldest first.
  bool is_handed_over_ = false;
  Nanos restarted_at_ = kLongAgo;
};

}  // namespace cw::tap
