#pragma once

#include <algorithm>
#include <cstdlib>
#include <optional>

#include "tap/beat.h"

namespace cw::verify {

// Foretells a tagger's beats, by when its carriers have ended their rounds. It only times sweeps.
class BeatWatch {
 public:
  // A carrier ends its round with its first packet after the beat. A replay brings old ones.
  void note(Nanos time) {
    if (time <= last_) return;
    const auto is_near = [&](Nanos beat) { return std::abs(time - beat - last_) < kMostLate; };
    length_ = is_near(tap::kBeat) ? tap::kBeat : is_near(tap::kShortBeat) ? tap::kShortBeat : 0;
    last_ = time;
  }

  // The next sweep should be the first round after this. Nothing unless the beats are regular, and were heard
  // of lately.
  std::optional<Nanos> sweep_due(Nanos swept_at) const {
    if (length_ == 0) return std::nullopt;
    const Nanos first = last_ + (length_ == tap::kBeat ? kSweepInBeat : kSweepInShortBeat) - kMostLate;
    for (Nanos due = first; due <= first + kMostAhead * length_; due += length_) {
      if (due > swept_at) return due;
    }
    return std::nullopt;
  }

 private:
  // By then a MAC is mostly through, and most of its round's blocked packets have been overtaken. A lean MAC
  // that has fallen short still has time for more bits.
  static constexpr Nanos kSweepInBeat = tap::kBeat - tap::kPollGrid - tap::kBeatOffGrid;
  static constexpr Nanos kSweepInShortBeat = tap::kShortBeat - tap::kBeatOffGrid;

  static constexpr Nanos kMostLate = 100 * kMillisecond;  // Of a carrier's packet.
  static constexpr int kMostAhead = 2;                    // Beats.

  Nanos last_ = kLongAgo;
  Nanos length_ = 0;
};

}  // namespace cw::verify
