#pragma once

#include "tap/log.h"
#include "verify/evidence.h"
#include "verify/notebook.h"

namespace cw::verify {

// A packet that the tagger let pass unlogged is in no block. It is told as a stray if the exit logs it. This
// gives a record to each time in which the exit was missing packets too, so that it does not pass for idle.
class UnloggedSpells {
 public:
  UnloggedSpells(const Evidence& evidence, Notebook& notebook) : evidence_(evidence), notebook_(notebook) {}

  // `offset` leads from the tagger's clock to the timeline.
  void add(const tap::Lapse& lapse, Nanos offset) {
    // An earlier one has been told of, or lies in a blind time.
    const PointLog& log = evidence_.logs[0];
    if (lapse.kind != tap::Lapse::Kind::kUnlogged || !log.started() ||
        lapse.to + offset < log.began_at(log.next_id()))
      return;
    const Nanos ends = tap::ceil_to(lapse.to, kOneRecord);
    waiting_.push({lapse.from + offset, lapse.to + offset,
                   static_cast<Digest>(ends / kOneRecord) & kDigestMask, ends + offset});
  }

  // Every point's lapses are known up to that time.
  void advance(Nanos known) {
    for (; !waiting_.empty() && waiting_.front().to < known; waiting_.pop()) {
      const Spell& spell = waiting_.front();
      if (evidence_.logs.back().trouble.passed_unlogged(spell.from, spell.to)) note(spell);
    }
  }

  bool idle() const { return waiting_.empty(); }

 private:
  static constexpr Nanos kOneRecord = 500 * kMillisecond;

  struct Spell {
    Nanos from;
    Nanos to;
    Digest record;  // By the tagger's own clock, so that a replay names it alike.
    Nanos closes;
  };

  void note(const Spell& spell) {
    const Half half{spell.record, 0, false, false, spell.closes, spell.closes};
    const bool is_new = std::exchange(record_, spell.record) != spell.record;
    if (is_new) {
      closes_ = spell.closes;
      told_ = notebook_.told.take(half);
    }
    if (told_) return;
    Notes& notes = notebook_.of(notebook_.stray_home(0, {}, closes_, spell.from, spell.to));
    if (is_new) notes.add(half);
    notes.add({.reason = Reason::kTapOverflow}, std::nullopt);
  }

  const Evidence& evidence_;
  Notebook& notebook_;
  Fifo<Spell> waiting_;
  std::optional<Digest> record_;  // The last one noted.
  Nanos closes_ = kLongAgo;
  bool told_ = false;  // By an earlier owner.
};

}  // namespace cw::verify
