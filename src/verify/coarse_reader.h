#pragma once

#include "verify/chain_feeds.h"
#include "verify/chain_list.h"
#include "verify/coarse_verifier.h"

namespace cw::verify {

// Runs a CoarseVerifier between a chain's feeds and its list, for one spell. The feeds must be linked to the
// span, and are subscribed for as long as this lives.
class CoarseReader final : private TapLink::Reader {
 public:
  struct Options {
    std::string tenant;
    Nanos spell = 0;           // It counts so much of the chain's time from now on, unless its load eases.
    Nanos decided = kLongAgo;  // Readers may have been told that the chain is complete up to this.
    size_t bytes = SIZE_MAX;   // That it may take.
    size_t sure_bytes = 0;     // And this for its hops if that is less, and again for their filters.
    std::function<void(const VerdictCounts&)> on_report;
    Nanos path_ends = kForever;  // If the feeds expect their end: no packet takes the next path before this.
  };

  CoarseReader(Runtime& runtime, const recover::Span& span, ChainFeeds& feeds, ChainList& list,
               Options options);
  ~CoarseReader() override { feeds_.unsubscribe(); }
  CoarseReader(const CoarseReader&) = delete;
  CoarseReader& operator=(const CoarseReader&) = delete;

  // Call it a few times a second. It counts no log past `lease_end`. Returns false once the spell is over,
  // and a ChainVerifier should go on from the list's checkpoint.
  bool tend(Nanos lease_end);

  size_t bytes_held() const { return verifier_.bytes_held(); }

 private:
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
  void count();
  Nanos clock_of_chain() const;
  void save();

  Runtime& runtime_;
  ChainFeeds& feeds_;
  ChainList& list_;
  Options options_;
  uint32_t settings_version_;
  CoarseVerifier verifier_;
  size_t most_waiting_;                // Names of one log.
  std::vector<uint8_t> taggers_;       // Their instance numbers. They are the first points.
  std::vector<EnteredCount> entered_;  // Since the last report. Its times are on the timeline.
  Nanos began_ = runtime_.now();
  Nanos saved_at_ = kLongAgo;
  Nanos lease_end_ = kLongAgo;
  bool clock_jumped_ = false;
};

}  // namespace cw::verify
