#pragma once

#include "permit/interior.h"
#include "tap/ties.h"

namespace cw::tap {

// Ties the frames that leave a live function to those that entered, of which it keeps copies.
class WitnessTies {
 public:
  static constexpr size_t kMostBytes = 64 << 20;

  struct Tied {
    boost::container::small_vector<Digest, 1> entered;  // What has now left, for the witness to tick off.
    boost::container::small_vector<Edit, 1> edits;
    std::optional<Digest> rejected;
    std::optional<Tag> forged;     // The connection that it is named after, if nothing allows it.
    bool may_be_anybodys = false;  // That name may be a translated one, or a fragment's.
    bool is_unknown = false;       // It has nothing to do with any that entered.
    bool is_likened = false;       // It would be that one, if the function had another permission.
    bool surely_rejected = false;
    uint32_t untied = 0;  // So many that entered will seem lost, and may not be.
  };

  // The function may hold packets that entered before `began`. The rest is as for an Interior.
  WitnessTies(const Key& chain_key, Permissions allowed, Nanos began, bool lacks_past = false,
              std::shared_ptr<packet::Translations> earlier = nullptr)
      : rewrites_(allowed & kRewrites),
        code_(chain_key),
        interior_(packet::Digester(chain_key), {.allowed = allowed,
                                                .most_bytes = kMostBytes,
                                                .began = began,
                                                .lacks_past = lacks_past,
                                                .earlier = std::move(earlier)}) {}

  void enter(Bytes frame, const packet::Digested& packet, Nanos time);
  void missed_until(Nanos time) { interior_.missed_until(time); }
  void missed(uint64_t packets, Nanos time) { interior_.missed(packets, time); }
  void stalled_until(Nanos time) { interior_.stalled_until(time); }
  Tied leave(Bytes frame, const packet::Digested& packet, Nanos time);

  // For ties that no packet enters any more: what this one is to those that did.
  struct Late {
    packet::TieKind kind;
    boost::container::small_vector<Digest, 1> gone;  // These may no longer leave as they entered.
  };
  Late leave_late(const packet::Parsed& parsed, Digest digest, Nanos time);
  std::shared_ptr<packet::Translations> translations(Permissions allowed) const {
    return rewrites_ != 0 && rewrites_ == (allowed & kRewrites) ? interior_.translations() : nullptr;
  }
  void forget(Nanos time) { interior_.forget(time); }

 private:
  Permissions rewrites_;
  packet::FieldCode code_;
  packet::Interior interior_;
};

}  // namespace cw::tap
