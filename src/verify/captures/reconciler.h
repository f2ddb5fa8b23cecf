#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>

#include "packet/interior.h"
#include "verify/captures/aligner.h"
#include "verify/captures/recut.h"
#include "verify/captures/survey.h"

namespace cw::verify {

// Turns one capture's frames into the packets that earlier points saw, where they are the same packets
// captured in another way. It keeps three rules (journal/capture-artefacts.md):
//
//  - A frame takes an original's identity only if every covered byte that both hold agrees.
//  - Each byte of an original is taken once at a point. Whatever is left of a frame keeps an identity of its
//    own, and an original that is not taken whole is not passed on. So the verifier finds both.
//  - Where bytes could not be compared, the packet is passed on as doubtful.
class Reconciler {
 public:
  struct Place {
    size_t point = 0;  // As Originals numbers it.
    bool after_function = false;
    bool is_exit = false;
    Permissions allowed = 0;  // To that function.
    std::vector<Reconciler*> earlier;
  };

  Reconciler(Place place, FrameSource frames, const Survey& survey, const Survey& reference,
             Originals& originals, const packet::Digester& digester);

  std::optional<CapturedPacket> next();

 private:
  // How a frame's tunnels compare with an original's.
  enum class Fit : uint8_t { kSame, kDoubtful, kChanged };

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

  bool read_through(uint64_t number);
  void await_changes(uint64_t number, Nanos time);

  // These are in reconciler_ties.cc.
  packet::Interior::Tie tie(const Dissected& frame);
  packet::Interior::Tie tie_in_reach(const Dissected& frame);
  bool take_tied(Dissected& frame, const packet::Interior::Tie& tie);
  void name_as_sent(Dissected& frame, const packet::Interior::Tie& tie);

  Original* find(const Dissected& frame) const;
  bool same_packet(const Dissected& frame, const Dissected& original) const;
  Fit fit(const Dissected& frame, const Dissected& original, bool whole) const;
  std::vector<Piece> pieces_of(const Dissected& frame) const;
  Health health_of(const Dissected& frame, const Dissected& original) const;

  void take_pieces(const Dissected& frame, const std::vector<Piece>& pieces);
  void take(const Dissected& frame, Original& original, const Original::Cover& seen);
  void pass_left_over(const Dissected& frame, size_t part);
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
  bool other_subnet_;

  packet::Interior interior_;  // Of the function before this point, if there is one.
  uint64_t entered_ = 0;       // The serial of the next Original to enter it.

  std::deque<Dissected> waiting_;
  size_t waiting_bytes_ = 0;
  bool frames_ended_ = false;
  size_t searched_ = 0;  // This many of the waiting frames are known to match nothing in reach.
  std::deque<CapturedPacket> ready_;
  std::deque<Unheard> unheard_;
  bool ended_ = false;

  // Where the capture is in the reference. A replay can match far ahead, so `reached_` lags a few matches.
  boost::circular_buffer<std::pair<Nanos, uint64_t>> recent_{16};
  Nanos reached_ = kLongAgo;
  uint64_t reached_number_ = 0;
  std::optional<Nanos> offset_;  // From this capture's clock to the reference's.
  Nanos clock_ = 0;

  bool routed_ = false;  // The last packet had crossed a router.
  uint64_t lost_ = 0;    // Not yet passed on.
  size_t most_merged_ = 1;
  boost::unordered_flat_map<Tag, packet::Digested> known_as_;  // Where an original's tag is not the frame's.
};

}  // namespace cw::verify
