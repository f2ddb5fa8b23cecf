#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>
#include <map>

#include "captures/aligner.h"
#include "captures/given.h"
#include "captures/guessed_ends.h"
#include "captures/recut.h"
#include "captures/survey.h"
#include "permit/interior.h"
#include "permit/kept_vlans.h"
#include "verify/limits.h"

namespace cw::verify {

// Turns one capture's frames into the packets that earlier points saw, where they are the same packets
// captured in another way. It keeps three rules (journal/capture-artefacts.md):
//
//  - A frame takes an original's identity only if every covered byte that both hold agrees.
//  - Each byte of an original is taken once at a point. Whatever is left of a frame keeps an identity of its
//    own, and so does a part of an original that never comes whole. So the verifier finds both.
//  - Where bytes could not be compared, the packet is passed on as doubtful.
class Reconciler {
 public:
  struct Place {
    size_t point = 0;  // As Originals numbers it.
    bool after_function = false;
    bool before_change = false;  // The next function may translate or normalize.
    bool is_exit = false;
    bool may_drop = false;  // These are that function's.
    bool may_send = false;
    Permissions allowed = 0;
    Permissions extras = 0;  // kLinkTalk, kTrailer and kRetag, which `allowed` leaves out.
    bool behind_nat = false;
    Permissions of_chain = 0;      // What any of its functions is allowed.
    const Survey* next = nullptr;  // Of the capture after this one, if any.
    const Survey* exit = nullptr;
    std::vector<const Survey*> talkers;  // Of the later outputs of functions that may send chatter.
    std::vector<Reconciler*> earlier;
  };

  Reconciler(Place place, FrameSource frames, const Survey& survey, const Survey& reference,
             Originals& originals, const packet::Digester& digester);

  Reconciler(const Reconciler&) = delete;
  Reconciler& operator=(const Reconciler&) = delete;

  std::optional<CapturedPacket> next();

  // About how far next() has come, on the reference's clock.
  Nanos given_through() const { return given_through_; }

 private:
  static constexpr Nanos kKeptBehind = 10 * kSecond;
  static constexpr size_t kMaxLooks = 4096;

  // An original of which some pieces have come. It keeps a place among the packets that are passed on.
  struct Begun {
    std::shared_ptr<Original> original;
    uint64_t place = 0;  // Counts all of `ready_` since the start.
    Nanos clock = 0;
    uint64_t lost = 0;  // `all_lost_` before it.

    // Set if it is a frame inside the function, whose pieces are tied: a packet that it holds.
    const Original* held = nullptr;
  };

  // This capture and an earlier one, each with the wraps that the other does not have.
  struct Pair {
    const Survey& earlier;
    OwnWraps ours;
    OwnWraps theirs;
    bool recuts_datagrams;
    boost::unordered_flat_map<uint64_t, Likeness> mirrors;  // See Survey::compare_mirrors().
    std::optional<Nanos> offset;                            // From this capture's clock to that one's.
  };

  // What a frame is: one original, or pieces of some, or neither.
  struct Match {
    Original* whole = nullptr;
    std::vector<Piece> pieces;
  };

  // An original that has now left a function, and what has befallen it.
  using Left = std::pair<Original*, Original::Cover>;

  // Chatter of the reference that this capture does not have.
  struct Unheard {
    uint64_t number = 0;
    packet::Digested identity;
    packet::Chatter chatter = packet::Chatter::kNone;
  };

  bool step();
  bool have_frame(size_t index);
  void read_ahead(const Dissected& frame);
  size_t search();
  void run_until(Nanos time);
  void run_just_until(Nanos time);

  bool read_through(uint64_t number);
  void await_changes(uint64_t number, Nanos time);

  // These are in reconciler_ties.cc.
  void keep_for_function(Dissected frame, std::vector<Original::Part> parts);
  bool is_gone(Original& given) const;
  void enter(const std::shared_ptr<Original>& original);
  bool is_unshown(Original& given) const;
  void note_outside();
  void enter_shown(size_t newest);
  void enter_until(Nanos time);
  void enter_those_of(const Dissected& frame);
  void enter_all_for(const Dissected& frame);
  Nanos leaving_time(const Dissected& frame) const;
  Nanos time_by_numbers(const Dissected& frame);
  bool has_timely_packet(const Dissected& frame);
  packet::Interior::Timing timing_of(const packet::Interior::Packet& packet) const;
  void note_sure_tie(const Dissected& frame, const Original& original);
  void excuse_if_untiable(const Dissected& frame, packet::Interior::Tie& tie) const;
  void doubt_lookalikes(const Dissected& frame);
  bool may_be_shifted(const Dissected& frame, const std::vector<Piece>& pieces) const;
  packet::Interior::Tie tie(const Dissected& frame);
  packet::Interior::Tie tie_in_reach(const Dissected& frame);
  bool cut_first_frame();
  bool is_only_recut(const packet::Interior::Tie& tie) const;
  void note_left(const Original& given, const Original::Cover& seen, std::vector<Left>& left);
  bool take_tied(Dissected& frame, packet::Interior::Tie& tie);
  static std::vector<Original::Member> members_of(const Original& successor, std::span<const Left> left);
  void note_unfinished(const packet::Interior::Tie& tie);
  void name_as_sent(Dissected& frame, const packet::Interior::Tie& tie);

  // These are in reconciler_around.cc.
  Likeness fit(const Dissected& frame, const Original& original, bool whole) const;
  packet::Interior::Tie tie_carried(const Dissected& frame);
  void tie_tunnel(const Dissected& frame, const packet::Interior::Packet& entered, Likeness& around,
                  bool& same);
  bool is_odd_around(const Dissected& frame, Original& original);
  bool has_own_trailer(const Dissected& frame, const Original& original);

  // These are in reconciler_pieces.cc.
  std::vector<Piece> pieces_of(const Dissected& frame) const;
  Whereabouts whereabouts_of(const Dissected& frame) const;
  Match match(const Dissected& frame);
  bool divide(Original& joined);
  void take_pieces(Dissected frame, const std::vector<Piece>& pieces);
  void settle_begun();
  const Original::Cover* cover_before(Original& original);
  std::optional<CapturedPacket> settle(const Begun& begun);
  void await_rest(const packet::Interior::Tie& tie, const Dissected& frame);
  std::optional<CapturedPacket> settle_tied(const Begun& begun);
  bool may_be_several(const Original& given) const;
  bool may_have_missed(const Begun& begun) const;
  packet::Digested pass_left_over(const Dissected& frame, size_t part);
  std::shared_ptr<Original> add_original(Dissected frame);

  Original* find(const Dissected& frame) const;
  Original* find_same(const Dissected& frame, bool uncut = false) const;
  Original* find_in_another_form(const Dissected& frame) const;
  bool same_packet(const Dissected& frame, const Dissected& original) const;
  void note_health(const Dissected& frame, const Original& original, Offloads::Cut cut,
                   Original::Cover& seen) const;

  void note_uncovered(const Dissected& frame, Original& original, bool whole);

  void take(const Dissected& frame, Original& original, const Original::Cover& seen);
  void note_route(const Dissected& frame, const Dissected& original);
  void pass_unknown(Dissected frame, packet::Interior::Tie tie);
  bool stays_on_its_link(packet::Chatter chatter) const;
  void pass_unheard(uint64_t before);
  void pass(const packet::Digested& packet, bool doubtful, bool of_reference);

  Place place_;
  FrameSource frames_;
  const Survey& survey_;
  const Survey& reference_;
  Originals& originals_;
  const packet::Digester& digester_;
  Recut recut_;
  std::vector<Pair> pairs_;  // By the earlier point.
  std::vector<Reconciler*> others_;
  bool reconciles_ = false;  // Some frame has taken another identity than its own.
  bool other_subnet_;
  bool other_ttls_;
  bool exit_is_bridged_;  // It is on the reference's subnet.
  bool adds_trailers_;
  bool may_recut_datagrams_ = false;  // A NAT before this point may have been given them in other sizes.
  bool other_forms_ = false;          // Than some earlier capture.

  packet::Interior interior_;                 // Of the function before this point, if there is one.
  std::optional<packet::Interior> all_read_;  // See enter_those_of().
  uint64_t next_read_ = 0;
  Twins twins_;
  packet::Interior tunnels_;          // Of the outer packets whose inner ones have been tied.
  packet::Interior::Packet carried_;  // What tie_carried() last tied.
  packet::KeptVlans kept_vlans_;
  bool has_tied_tunnels_ = false;  // Else each side of the function may have a tunnel of its own.
  GuessedEnds guessed_ends_;
  uint64_t noted_ = 0;                                       // The serial of the next Original to join those
  std::multimap<Nanos, std::shared_ptr<Original>> outside_;  // that are not yet due to enter it.
  std::deque<std::shared_ptr<Original>> unshown_;  // These are due, and await the capture before it.
  size_t hints_in_vain_ = 0;
  boost::circular_buffer<Nanos> sure_offsets_{16};  // As `offset_`, of the last ties that were no guesses.
  Nanos latest_due_ = 0;  // When the leaving frame was sent, if it came as fast as any of those.
  bool leapt_ = false;    // The last tie was a guess far ahead.
  std::deque<std::shared_ptr<Original>>
      recut_frames_;  // That have yet to enter the function after this point.

  std::deque<Dissected> waiting_;
  size_t waiting_bytes_ = 0;
  bool frames_ended_ = false;
  size_t searched_ = 0;  // This many of the waiting frames are known to match nothing in reach.
  std::deque<std::optional<CapturedPacket>> ready_;
  uint64_t given_ = 0;  // From its front.
  std::deque<Begun> begun_;
  std::deque<Unheard> unheard_;
  bool ended_ = false;

  // Where the capture is in the reference. A replay can match far ahead, so `reached_` lags a few matches.
  boost::circular_buffer<std::pair<Nanos, uint64_t>> recent_{16};
  Nanos given_through_ = kLongAgo;
  Nanos reached_ = kLongAgo;
  uint64_t reached_number_ = 0;
  Nanos last_taken_ = kLongAgo;
  std::optional<Nanos> offset_;  // From this capture's clock to the reference's.
  Nanos clock_ = 0;

  bool routed_ = false;  // Packets are seen to cross a router, and that is the habit.
  uint64_t lost_ = 0;    // Not yet passed on.
  uint64_t all_lost_ = 0;
  size_t most_merged_ = 1;
  std::set<uint32_t> segment_sizes_;  // The longest few of the TCP payloads that have entered the function.
  std::map<Digest, uint64_t> flooded_back_;  // Copies of chatter that were put down to a later function.
  boost::unordered_flat_map<Tag, packet::Digested> known_as_;  // Where an original's tag is not the frame's.
};

}  // namespace cw::verify
