#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "captures/captured_packet.h"
#include "captures/dissection.h"
#include "captures/excuses.h"

namespace cw::verify {

// The parts of a frame that no digest covers, but for its checksums. A function may change them freely.
struct Uncovered {
  enum Field : uint8_t {
    kTtl,
    kTunnelTtl,
    kDscp,
    kEcn,
    kTunnelClass,
    kVlans,
    kSender,  // Both of these hold both addresses, and differ in which one is the link's choice.
    kReceiver,
    kHeaders,
    kPadding,
    kTrailer
  };

  // Unless it is `whole`, the frame is compared with one of another length.
  static Uncovered of(const Dissected& frame, bool whole);
  static uint32_t hash_of_address(Bytes address);

  // One way to divide what follows the packet.
  struct Rest {
    std::optional<uint32_t> padding;
    uint32_t trailer = 0;
    uint32_t trailer_size = 0;

    bool operator==(const Rest&) const = default;
  };

  std::array<std::optional<uint32_t>, kPadding> values;  // Of the fields that it has, before kPadding.

  uint32_t labels = 0;  // The part of kHeaders that is the same throughout a connection.
  uint32_t ending = 0;  // Of Dissected::trailer, or 0. No manifest has it.
  uint32_t sender = 0;
  uint32_t receiver = 0;
  uint32_t source = 0;  // These two are the outermost IP addresses.
  uint32_t destination = 0;

  // A short frame is padded either before it gets its tags, or after.
  std::optional<std::array<Rest, 2>> rests;

  uint64_t hash() const;
  bool operator==(const Uncovered&) const = default;
};

// What the user says of the links. A capture cannot show whether they are meant to do it.
struct Declared {
  Status add_change(std::string_view name);

  Receivers receivers;
  std::set<std::string_view> changes;
};

// What each link does to those parts. An honest one changes them too, so no change is a finding. But one that
// is not the link's habit, or needs declaring and was not, keeps its block from being clean.
class LinkHabits {
 public:
  // Counts a packet at the two ends of a link, and adds what differs to `changes`.
  void note(size_t link, Tag tag, const Uncovered& before, const Uncovered& after,
            std::vector<LinkChange>& changes);

  // Keeps the counts of a first reading of the whole captures, which later packets no longer add to.
  void read_again() {
    links_counted_ = true;
    in_connections_.clear();
  }

  // The same in the middle of a reading, with the counts of another that has been through the whole captures.
  void learn(LinkHabits whole);

  // Whether it befell nearly all like packets of its connection, and many and a tenth of the link's; or else
  // every packet leaves the link with that value.
  bool is_habit(const LinkChange& change) const;

  // Whether its packet may be clean. Any habit is added to `excuses`.
  bool explain(const LinkChange& change, Excuses& excuses) const;

  void declare(const Declared& declared) {
    receivers_.take_names_of(declared.receivers);
    declared_ = declared.changes;
  }

 private:
  using Counts = boost::unordered_flat_map<uint64_t, uint64_t>;

  struct AsItIs : std::identity {
    using is_avalanching = void;  // NOLINT(readability-identifier-naming): Boost's name.
  };

  // What one field held at the end of one link.
  struct Results {
    uint32_t first = 0;
    bool vary = false;
  };

  uint64_t count_on_link(Counts& counts, uint64_t key) const;
  void count_choice(const LinkChange& change);
  bool is_usual_choice(const LinkChange& change) const;

  boost::unordered_flat_map<uint64_t, Results> results_;
  Receivers receivers_;
  std::set<std::string_view> declared_;
  bool links_counted_ = false;
  Counts on_links_;
  Counts choices_;
  Counts of_hosts_;
  Counts of_pairs_;                                                       // Of hosts.
  boost::unordered_flat_map<uint64_t, uint64_t, AsItIs> in_connections_;  // It begins anew when it is full.
};

}  // namespace cw::verify
