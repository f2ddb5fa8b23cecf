#pragma once

#include "permit/datagram_part.h"
#include "permit/forgotten.h"
#include "permit/given_up.h"
#include "permit/lookalike_ends.h"
#include "permit/tie.h"

namespace cw::packet {

// The packets that are inside one function. It ties each packet that leaves to what entered, by the rules of
// permit/change.h, for a live witness and for capture files alike.
//
// A tie needs the same connection, under its translation so far, and equal bytes wherever no permission
// applies. Each byte that entered can leave once. A packet that leaves as it entered needs no permission,
// unless its receiver would join it to some that were changed: in a stream that was shifted, or in a
// datagram. Where a translation was expected it is doubtful, or refused if any NAT would have made that.
//
// Where several packets fit, they are of one Family, and any is taken. A translation or an offset is learned
// only if it is the same whichever of them left, and no packet that was not seen to enter can have.
//
// A packet is kUnknown only if no tie exists. If the state or the budget to tell is lacking, it is
// kForgotten.
class Interior {
 public:
  static constexpr Nanos kMemory = 4 * kSecond;  // Longer than a function may hold a packet.

  using Packet = Entered;

  // When a packet entered, by the clock of the one that is leaving.
  enum class Timing : uint8_t { kStale, kLate, kDue, kEarly, kFarAhead };

  using Tables = std::vector<std::shared_ptr<const Translations>>;

  struct Settings {
    Permissions allowed = 0;
    size_t most_bytes = SIZE_MAX;  // Past this, the oldest packets are forgotten.

    // The function may hold packets that entered before this, and were not given to enter().
    Nanos began = kLongAgo;

    // Nobody can say which first fragments it was given before `began`.
    bool lacks_past = false;

    // Cutting TCP in other places may be an offload's doing. If that is all, the caller ties the pieces.
    bool segments_free = false;

    // How it changed connections under earlier permissions. To break with that is in doubt, but no finding.
    Tables earlier;

    std::function<bool(const Packet&)> is_gone;  // Optional: the caller knows that it is not inside.

    // Optional, for a caller that enters packets before they are due. Ties then say if they are guesses.
    std::function<Timing(const Packet&)> timing_of;
  };

  // A translated datagram may have been another connection's.
  struct Guess {
    uint64_t contents = 0;                   // The same for all such lookalikes.
    std::vector<const Packet*> passed_over;  // Those that no guess had passed over before.
  };

  // Its pointers last until the next call.
  struct Tie {
    TieKind kind = TieKind::kUnknown;
    Permissions lacks = 0;                                        // With these, it would not be kUnknown.
    boost::container::small_vector<const Packet*, 1> entered;     // Those that have now left whole.
    boost::container::small_vector<const Packet*, 1> unfinished;  // Those that it holds some other part of.
    const Digested* like = nullptr;  // Without any: a packet of the connection that it seems to be of.
    const Packet* rejected = nullptr;
    bool surely_rejected = false;  // The answer fits no other.
    uint32_t stands_for = 0;       // If kForgotten: how many that entered may seem lost in its place.
    bool stays_in_doubt = false;   // Its digest is that of a packet that entered, and must not vouch for it.
    Digest family = 0;  // If kUnknown: it is a packet of this family that was given up, as it entered.
    std::optional<Guess> guess;
    Permissions hint =
        0;  // These would excuse a kUnknown. Unlike `lacks`, that shows no packet to be its own.
    bool is_routine = false;  // It has left whole as its connection's do, and no other can have in its place.
  };

  Interior(const Digester& digester, Settings settings);
  Interior(const Interior&) = delete;
  Interior& operator=(const Interior&) = delete;

  // Returns the name of its family, or 0 if the function may not rewrite it.
  Digest enter(Packet packet);

  // For a packet that was kept back, and said to have no lookalikes. It overtakes no more than so many, as
  // entered() counts them.
  void enter_late(Packet packet, uint64_t overtakes);
  uint64_t entered() const { return held_.end(); }

  // Whether it is known how a TCP segment that enters like this must leave.
  bool knows_way_of(const Parsed& segment, Nanos time) const;

  // The connection and the sequence number with which a leaving TCP segment must have entered, if those are
  // known.
  std::optional<std::pair<Connection, uint32_t>> origin_of(const Parsed& segment, Nanos time) const;

  // Call it after enter() for every packet that may have caused this one.
  Tie leave(const Parsed& packet, Digest digest, Nanos time);

  // The whole packet that leave() would now take it for, if the function may have made it of any.
  const Packet* foresee(const Parsed& packet, Digest digest, Nanos time);

  // For a successor's `earlier`.
  Tables tables() const;

  // The function may have been given packets until this time that enter() was not.
  void missed_until(Nanos time);

  // So many packets that entered or left by this time were not given to enter() or leave().
  void missed(uint64_t packets, Nanos time) { translations_.missed(packets, time); }

  // Until this time, packets may have waited on their way to the function or back. That does not age them.
  void stalled_until(Nanos time) { stalled_until_ = std::max(stalled_until_, time); }

  // Frees what has left, or entered kMemory before `time`. leave() does this too.
  void forget(Nanos time);

  // As base/snapshot.h has it. The callbacks of its settings are not kept.
  void keep(auto& snapshot) {
    held_.tidy();
    snapshot(hash_, settings_.allowed, settings_.most_bytes, settings_.began, settings_.segments_free);
    settings_.earlier.resize(snapshot.length(settings_.earlier.size()));
    for (std::shared_ptr<const Translations>& table : settings_.earlier) {
      if (snapshot.kReads) table = std::make_shared<Translations>(hash_);
      snapshot(const_cast<Translations&>(*table));
    }
    snapshot(earlier_until_, stalled_until_, translations_, families_, lookalike_ends_, held_, forgotten_,
             given_up_, spent_, maybe_spent_, mistaken_, unplaced_, unproven_, datagrams_, begun_);
  }

 private:
  using By = HeldPackets::By;
  using Way = Translations::Way;
  using Known = Translations::Known;

  struct Leaving : Keyed {
    const Parsed& parsed;
    Digest digest;
    Nanos time;
    const Way* way;   // That leads to its connection. It lasts until something is learned.
    uint64_t source;  // The hash of the connection that this says it entered as, or else of its own.
  };

  // The entered packet that a leaving one is most like.
  struct Choice {
    Held* packet = nullptr;
    Permissions needs = 0;
    Fit fit = Fit::kBreaks;
    bool allowed = false;
    bool stays_in_doubt = false;  // It leaves as it entered, which may or may not be allowed.
    bool own = false;             // Of the connection that the leaving one is known to come from.
    bool by_numbers = false;      // It has kept its TCP numbers, which no lookalike is given by chance.

    // Another fits as well.
    bool other_ends = false;
    bool other_family = false;

    std::optional<Guess> guess;
  };

  // The bytes of one entered packet that a piece holds.
  struct Share {
    Held* packet;
    uint32_t from;
    uint32_t to;
    uint32_t size;  // Of all that packet's.
    bool differs;
    bool is_foreign = false;  // The piece has another acknowledgement or window than that packet.
  };

  // A leaving packet as parts of those that entered.
  struct Recut {
    boost::container::small_vector<Share, 2> shares;
    std::optional<Header> entered;  // What its own header would have been, if it has ports.
    Fit fit = Fit::kNew;
    bool is_guess = false;  // The same bytes may have been elsewhere in the stream, or in another.
    Known known;
    int equal = 0;  // Of its first bytes, if some may differ.
    Permissions needs = 0;
  };

  // How the fragments of one datagram are leaving, until they all have.
  struct Datagram {
    uint64_t entered_as = 0;
    uint64_t leaves_as = 0;
    Nanos used = 0;
    uint32_t gone = 0;
    uint32_t size = 0;                // Once its last bytes have left.
    std::optional<uint64_t> opening;  // Once its first bytes have left.
  };

  // How many packets a search looks at in each direction, if what it misses only costs a name or a hint.
  static constexpr size_t kGlance = 8;

  bool allows(Permissions needs) const { return (needs & ~settings_.allowed) == 0; }
  Permissions lacking(Permissions needs, const Held& packet) const {
    return needs & (~settings_.allowed | packet.denied);
  }
  bool may_hold_unseen(Nanos time) const { return time < settings_.began + kMemory; }
  Leaving begin_leaving(const Parsed& packet, Digest digest, Nanos time);
  void learn(const Header& entered, const Held& packet, const Leaving& left, Known known);
  bool breaks_earlier(const Header& entered, const Leaving& left, Nanos time) const;
  bool may_be_forgotten(const Choice& choice, const Leaving& left);
  Tie untied(const Leaving& left, uint32_t stands_for = 1) const;
  Forgotten::Taken take_forgotten(const Leaving& left);
  std::optional<Tie> excuse(const Leaving& left);

  // interior_whole.cc
  std::optional<Choice> choose_whole(const Leaving& left);
  bool weigh(Held& packet, const Leaving& left, std::optional<Choice>& best);
  Tie take_whole(const Choice& choice, const Leaving& left);
  std::optional<Tie> blame_lookalike(const Choice& choice, const Leaving& left);
  const Digested* find_like(const Leaving& left);
  bool has_inside(uint64_t connection);

  // interior_lookalikes.cc
  uint64_t family_key(const Keyed& shape, uint64_t connection, const Header& numbers, Known known) const;
  Digest join_family(Held& packet, bool is_alone);
  Known known_from(const Choice& choice, const Leaving& left);
  void note_taken(const Choice& choice, Known known, const Leaving& left);
  bool take_mistaken(const std::optional<Choice>& choice, const Leaving& left);
  bool take_displaced(const Leaving& left, bool of_any_connection);
  static bool take_displaced(Family* family);
  bool differs_from_last(const Held& packet, Known known, const Leaving& left);
  bool fits_no_member(const Held& packet, Known known, const Leaving& left);
  Choice weigh_lookalikes(Choice choice, const Leaving& left);

  // interior_answers.cc
  std::optional<Tie> tie_answer(const Leaving& left);
  bool pass_answers_on(Held& packet);

  // interior_pieces.cc. Unless `exact`, they go by the headers alone.
  std::optional<Recut> find_recut(const Leaving& left, bool exact);
  bool tile(Recut& recut, By by, uint64_t key, uint32_t start, uint32_t size,
            const std::function<std::optional<Share>(Held&, uint32_t)>& share_at);
  Tie take_recut(const Recut& recut, const Leaving& left);
  std::optional<uint32_t> find_start(Bytes of, Bytes in, size_t from);
  uint32_t count_held_in(const Leaving& left);

  // interior_segments.cc
  std::optional<Recut> find_segments(const Leaving& left, bool exact);
  std::optional<Recut> cut_stream(const Held& first, uint32_t start, const Leaving& left, bool exact);
  bool has_all_places_of(const Leaving& left);
  void find_header(Recut& recut, uint32_t start, const Leaving& left);

  // interior_fragments.cc
  std::optional<Recut> find_fragments(const Leaving& left, bool exact);
  std::optional<Recut> cut_datagram(Held& first, const DatagramPart& piece, const Leaving& left, bool exact);
  bool fit_header(Recut& recut, const Leaving& left, bool exact) const;
  const Datagram* open_datagram(const Held& packet, const Leaving& left) const;
  size_t count_fragments(const Held& packet);
  void leave_in_place_of_try(const Held& first);
  const uint64_t* begun_as(const Leaving& left) const;
  uint32_t count_unchecked_fragments(const Leaving& left);
  bool may_hold_given_up(const Leaving& left);
  Fit fit_datagram(const Held& packet, const Leaving& left) const;
  void learn_datagram(const Held& packet, const Leaving& left);

  KeyedHash hash_;
  Settings settings_;
  Nanos earlier_until_ = settings_.began + Translations::kTcpMemory;
  Nanos stalled_until_ = kLongAgo;
  const std::shared_ptr<Translations> table_ = std::make_shared<Translations>(hash_, allows(kFlush));
  Translations& translations_ = *table_;
  Families families_{kMemory};
  LookalikeEnds lookalike_ends_;
  HeldPackets held_;
  Forgotten forgotten_;
  GivenUp given_up_;
  // The digests of packets that may not leave as they entered: they have in another form, or an answer has.
  Marks spent_{Forgotten::kMemory};
  Marks maybe_spent_{Forgotten::kMemory};  // A lookalike may have left instead.
  // The segments that were taken to leave shifted while an unseen one may have done so.
  Marks mistaken_{kMemory};
  // The connections, as they leave, whose SYN taught nothing or whose pieces' places could only be guessed.
  Marks unplaced_{kMemory};
  // How connections have seemed to leave that taught nothing.
  RecentTable<uint64_t> unproven_{Translations::kOtherMemory};
  RecentTable<Datagram> datagrams_{kMemory};  // By the one that enters.
  RecentTable<uint64_t> begun_{kMemory};      // Their keys, by the one that leaves.
};

}  // namespace cw::packet
