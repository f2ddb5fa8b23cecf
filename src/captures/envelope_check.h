#pragma once

#include <deque>

#include "captures/doubts.h"
#include "captures/envelope_codec.h"
#include "captures/excuses.h"
#include "verify/recover/recovery.h"

namespace cw::verify {

// Without an entry capture, this compares the first link's uncovered parts with the manifest's lists, by the
// rule of any other link. It takes a round's packets to be those that the verifier tries its MAC on: if they
// are not, none of its blocks is clean anyway. See journal/envelopes-in-the-manifest.md.
class EnvelopeCheck {
 public:
  // `count_habits` reads the whole capture, and is called at the first change. Without it, this only counts.
  explicit EnvelopeCheck(std::function<LinkHabits()> count_habits = {})
      : count_habits_(std::move(count_habits)) {}

  // Call it for each round of the manifest, and for each packet of the first capture, before the verifier
  // hears of it.
  void listed(std::string list) { lists_.push_back(std::move(list)); }
  void arrived(const Aligner::Placed* placed);

  // Call it for each run that the verifier has recovered. False if the manifest is damaged.
  bool recovered(const recover::SentRun& run, Doubts& doubts);

  LinkHabits take_habits() { return std::move(habits_); }

  // From point 0, the tagger, to point 1.
  const Excuses& excuses() const { return excuses_; }

 private:
  struct Arrival {
    Digest digest = 0;
    Nanos sent_by = 0;
    Enveloped packet;
  };

  std::vector<Enveloped> take_packets_of_round(Nanos last);
  bool judge_changes(size_t all_but);

  std::function<LinkHabits()> count_habits_;
  bool has_counted_ = false;
  LinkHabits habits_;
  std::vector<LinkChange> changes_;  // Not yet judged.
  Excuses excuses_;
  EnvelopeCodec codec_;
  std::deque<std::string> lists_;
  std::deque<Arrival> arrivals_;

  // Of the open round.
  std::vector<Digest> digests_;
  size_t packets_ = 0;
  Nanos after_ = kLongAgo;
  Nanos first_ = kForever;
};

}  // namespace cw::verify
