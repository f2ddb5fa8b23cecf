#pragma once

#include "tests/verify/tap_logs.h"

namespace cw::verify::histories {

struct Playback {
  std::vector<Verdict> verdicts;
  std::vector<Nanos> moments;  // The polls at which the verifier had something in hand.
};

// After the poll at this time, a new verifier is made from what the old one would have saved.
struct Replacement {
  Nanos at = kForever;
  bool oldest_checkpoint = false;  // That may go with its mark. Otherwise it gets the newest.
};

// Polls the logs for a ChainVerifier, as a chain's owner would, and answers its questions.
Playback play(const History& history, const Course& course, const TapLogs& logs,
              const Replacement& replacement = {});

}  // namespace cw::verify::histories
