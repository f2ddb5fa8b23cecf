#pragma once

#include "verify/chain_feeds.h"
#include "verify/chain_list.h"
#include "verify/coarse_verifier.h"
#include "verify/spill_threads.h"

namespace cw::verify {

// Runs a CoarseVerifier between a chain's feeds and its list, for one spell. The feeds must be linked to the
// span, and are subscribed for as long as this lives. While spill threads are wanted it counts there, in its
// tenant's turns.
class CoarseReader final : private TapLink::Reader {
 public:
  struct Options {
    std::string tenant;
    ChainId chain = 0;
    Nanos spell = 0;           // It counts so much of the chain's time from now on, unless its load eases.
    Nanos decided = kLongAgo;  // Readers may have been told that the chain is complete up to this.
    size_t bytes = SIZE_MAX;   // That it may take.
    size_t sure_bytes = 0;     // And this for its hops if that is less, and again for their filters.
    std::function<void(const VerdictCounts&)> on_report;
    Nanos path_ends = kForever;  // If the feeds expect their end: no packet takes the next path before this.
  };

  CoarseReader(Runtime& runtime, SpillThreads& threads, const recover::Span& span, ChainFeeds& feeds,
               ChainList& list, Options options);
  ~CoarseReader() override { feeds_.unsubscribe(); }
  CoarseReader(const CoarseReader&) = delete;
  CoarseReader& operator=(const CoarseReader&) = delete;

  // Call it a few times a second. It counts no log past `lease_end`. Returns false once the spell is over,
  // and a ChainVerifier should go on from the list's checkpoint.
  bool tend(Nanos lease_end);

  size_t bytes_held() const;

 private:
  using Input = std::function<void(CoarseVerifier&)>;

  // How the verifier stood after its last step.
  struct Standing {
    static Standing of(const CoarseVerifier& verifier, size_t points);

    Nanos counted_through = kLongAgo;
    Nanos next_step = kLongAgo;
    Nanos reported_through = kLongAgo;
    bool has_eased = false;
    size_t bytes = 0;
    std::vector<size_t> names_waiting;  // By point.
  };

  struct Job {
    std::vector<Input> inputs;
    std::vector<size_t> names;  // In those, by point.
    Nanos began = 0;
    Nanos took = 0;
    Nanos through = kLongAgo;
    Nanos doubt_until = kLongAgo;
    bool reports = false;
    bool is_last = false;
    Standing standing;
    std::optional<CoarseVerifier::Report> report;
  };

  const std::string& tenant() const override { return options_.tenant; }
  void on_start(size_t point, const tap::LogStart& start, Nanos offset) override;
  void on_tallies(size_t point, std::vector<tap::Tally> tallies, Nanos offset) override;
  void on_clock_jump() override { clock_jumped_ = true; }
  void on_runs(size_t /*point*/, std::vector<tap::Run> /*runs*/, Nanos /*offset*/) override {}
  void on_evidence(size_t /*point*/, tap::Evidence /*evidence*/) override {}
  void on_hurried(size_t /*point*/) override {}
  void on_lapse() override {}
  void on_end() override {}
  void on_held() override {}
  void expect_runs(size_t /*point*/) const override {}

  bool is_written_off(size_t point) const;
  Nanos countable_through(size_t point) const;
  size_t names_waiting(size_t point) const;
  void count();
  static void work(CoarseVerifier& verifier, Job& job, const Runtime& clock);
  void take(Job& job);
  void pace_feeds();
  Nanos clock_of_chain() const;
  void save(CoarseVerifier::Report report);

  Runtime& runtime_;
  SpillThreads& threads_;
  ChainFeeds& feeds_;
  ChainList& list_;
  Options options_;
  uint32_t settings_version_;
  std::shared_ptr<CoarseVerifier> verifier_;  // Only a job may touch it.
  Standing standing_;
  Job next_;
  std::shared_ptr<Job> away_;  // A spill thread has it.
  bool is_wanted_ = false;     // Another was asked for meanwhile.
  bool is_over_ = false;
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>();
  size_t most_waiting_;                // Names of one log.
  std::vector<uint8_t> taggers_;       // Their instance numbers. They are the first points.
  std::vector<EnteredCount> entered_;  // Since the last report. Its times are on the timeline.
  Nanos began_ = runtime_.now();
  Nanos saved_at_ = kLongAgo;
  Nanos lease_end_ = kLongAgo;
  bool clock_jumped_ = false;
};

}  // namespace cw::verify
