#pragma once

#include <deque>
#include <mutex>

#include "lab/check/histogram.h"
#include "lab/crowd/shape.h"
#include "lab/ledger/workload.h"
#include "lab/live/follower.h"

namespace cw::crowd {

// Follows a sample of the chains through the gateways, and checks each verdict against the seed.
class Readers {
 public:
  struct Tally {
    uint64_t wrong = 0;
    std::string example;
    lab::Histogram delays;  // These two are of the blocks that ended in the measured time.
    uint64_t timely = 0;
  };

  // Each client gets a share of the chains, and a thread.
  Readers(const Shape& shape, int sample, std::vector<std::unique_ptr<http::Client>> clients);
  ~Readers();

  std::vector<ChainId> chains() const;
  bool is_current(ChainId chain) const;
  uint64_t verdicts_read(ChainId chain) const;
  void measure(Nanos from, Nanos to);  // By lab_now().
  Tally tally() const;

 private:
  struct Followed {
    lab::VerdictMaker maker;
    std::deque<Verdict> expected;
    uint64_t read = 0;
    Nanos current_until = kLongAgo;
  };

  void hear(const lab::Heard& heard);
  void check(Followed& chain, const lab::Heard& heard);
  void count_wrong(std::string example);

  mutable std::mutex mutex_;
  std::map<ChainId, Followed> followed_;
  Tally tally_;
  Nanos from_ = kForever;
  Nanos to_ = kForever;
  std::deque<lab::Follower> followers_;
};

}  // namespace cw::crowd
