#pragma once

#include <functional>

#include "verify/chatter.h"
#include "verify/notebook.h"
#include "verify/pairing.h"

namespace cw::verify {

// Takes each difference from its listing to a note on its block: pairs it, finds its home, and has it ruled
// on.
class Tally {
 public:
  // The block of that connection, or else the pool's, that was leaving the chain with this packet.
  // Nothing if there was none, or it has its verdict.
  using FindBlock = std::function<std::optional<Home>(Tag, Passing)>;

  // What was seen before `began` may have been told by an earlier owner.
  Tally(Evidence& evidence, Notebook& notebook, Copies& copies, FindBlock find_block, Nanos began)
      : evidence_(evidence),
        notebook_(notebook),
        copies_(copies),
        find_block_(std::move(find_block)),
        began_(began) {}

  // The tagger sent this missing packet, in this block.
  void set_home(Ref ref, const Home& home) { pairing_.set_home(ref, home, false, kForever); }

  // The tagger's log is lost, so an extra packet from before this time may be in a block that has its
  // verdict.
  void set_judged_until(Nanos time) { judged_until_ = time; }

  // Every difference before this time has been listed, and every packet sent before it dealt.
  void advance(Nanos listed);

  // Every difference before this time is in the notebook.
  Nanos resolved() const { return resolved_; }
  bool idle() const {
    return std::ranges::all_of(evidence_.hops,
                               [](const Differences& hop) { return hop.settled() && hop.shed.empty(); });
  }

  // When the differences that began by this time were seen for the last time.
  Nanos last_seen_of(Nanos time) const;
  void forget_spans_through(Nanos time);

 private:
  struct Span {
    Nanos from;
    Nanos until;
  };

  void tell_all();
  void tell_missing(uint8_t hop, bool blocked);
  void forget_missing(uint8_t hop, bool blocked, Nanos resolved);
  bool was_told(const Half& half);
  bool is_news(const Missing& missing, const Ruling& ruling);
  void tell_shed(uint8_t hop, Missing& record);
  void tell_extras(uint8_t hop);
  void tell_extra(uint8_t hop, const Extra& extra);
  bool keep_chatter(uint8_t hop, const Extra& extra);
  void tell_late_chatter(uint8_t hop, const Extra& extra);
  bool waits_for_chatter(uint8_t hop, const Extra& extra) const;
  void note(const Home& home, const Ruling& ruling, const std::optional<Connection>& connection, Nanos reach);
  void note_homes(const Missing& missing, Ruling ruling, const std::optional<Connection>& connection,
                  Nanos reach);
  bool lead_to_whole(uint8_t hop, const Extra& piece);
  void place(const Home& home, uint8_t point, RunId run, Nanos run_last);
  void note_followers();
  void add_span(Nanos from, Nanos until);

  Evidence& evidence_;
  Notebook& notebook_;
  Copies& copies_;
  FindBlock find_block_;
  Nanos began_;
  Nanos judged_until_ = kLongAgo;
  Proof proof_{evidence_, copies_};
  Pairing pairing_{evidence_, copies_, proof_};
  Chatter chatter_;
  Nanos resolved_ = kLongAgo;
  std::vector<Span> spans_;
};

}  // namespace cw::verify
