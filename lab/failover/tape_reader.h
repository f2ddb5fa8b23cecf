#pragma once

#include <thread>

#include "lab/check/histogram.h"
#include "lab/failover/verdict_list.h"
#include "net/http_client.h"

namespace cw::lab {

// What one tenant read while tapes were played. Times are on the tapes' clock.
struct TapeReadings {
  struct Spell {
    Nanos from = 0;
    Nanos to = kForever;
  };

  std::map<std::string, VerdictList, std::less<>> lists;  // By chain name.
  std::vector<Spell> behind;                              // In which any of its chains was.
  Histogram delays;  // From a block's last packet to the read of its verdict.
  std::map<std::string, std::vector<Nanos>, std::less<>>
      arrivals;  // Of verdicts, by chain, to the millisecond.
  Status outcome;
};

// Follows a tenant's chains until they are complete to the end of the traffic. Unlike a Follower it parses
// only the rare lines in full, since there are over half a million a second.
class TapeReader {
 public:
  struct Times {
    Nanos zero = 0;           // When the tapes' clock reads 0, by io::monotonic_now().
    Nanos measured_from = 0;  // Delays count for blocks that end from here...
    Nanos measured_to = 0;    // ...to here.
    Nanos traffic_end = 0;
    Nanos give_up = 0;
  };

  TapeReader(std::unique_ptr<http::Client> client, const ServerTapes& tapes, Times times);

  // Waits for the end.
  TapeReadings finish();

 private:
  Status follow();
  bool hear_status(std::string_view line);
  void hear_verdict(std::string_view line);
  Nanos now() const;

  std::unique_ptr<http::Client> client_;
  Times times_;
  TapeReadings readings_;
  Nanos opened_ = 0;
  const VerdictList* last_list_ = nullptr;  // Of the last arrival noted,
  Nanos last_arrival_ = 0;                  // and when that was.
  std::jthread thread_;
};

}  // namespace cw::lab
