#pragma once

#include <rocksdb/merge_operator.h>
#include <rocksdb/statistics.h>
#include <rocksdb/wal_filter.h>

#include <optional>

// A store must hold exactly what some first part of its writes made, and a scan must give all of it.
// RocksDB 7.8 does not see to either: it takes most damage to a log or a manifest for a torn tail and replays
// what follows, and its iterators can pass over a table that they could not read. These notice.
namespace cw::io {

// Every write merges its serial number into one row, which so counts the writes whose share of it has
// survived, in whichever table or log they lie.
struct Tally {
  uint64_t writes = 0;
  uint64_t last_serial = 0;

  static Tally unpack(std::string_view bytes);
  std::string pack() const;

  bool has_hole() const { return writes != last_serial; }
};

class TallyMerger final : public rocksdb::AssociativeMergeOperator {
 public:
  const char* Name() const override { return "cw.Tally"; }
  bool Merge(const rocksdb::Slice& key, const rocksdb::Slice* earlier, const rocksdb::Slice& later,
             std::string* merged, rocksdb::Logger* logger) const override;
};

// Ends the replay of the write-ahead logs at the first missing write. A power cut can keep the start of a new
// log and lose the end of the old one. Nothing after such a gap was synced, so that store is not damaged.
class GapFinder final : public rocksdb::WalFilter {
 public:
  const char* Name() const override { return "cw.GapFinder"; }
  WalProcessingOption LogRecordFound(unsigned long long log, const std::string& file,
                                     const rocksdb::WriteBatch& batch, rocksdb::WriteBatch* replacement,
                                     bool* replaced) override;
  bool found() const { return found_; }

 private:
  bool found_ = false;
  std::optional<uint64_t> next_sequence_;
};

// Counts the tables and blocks that a thread asked the disk for and did not get. Its reads must fill the
// cache.
class FailedReads final : public rocksdb::Statistics {
 public:
  FailedReads() { set_stats_level(rocksdb::StatsLevel::kExceptHistogramOrTimers); }

  // Only a change across one of the thread's own calls means anything.
  static uint64_t on_this_thread();

  void recordTick(uint32_t ticker, uint64_t count) override;
  uint64_t getTickerCount(uint32_t /*ticker*/) const override { return 0; }
  uint64_t getAndResetTickerCount(uint32_t /*ticker*/) override { return 0; }
  void setTickerCount(uint32_t /*ticker*/, uint64_t /*count*/) override {}
  void recordInHistogram(uint32_t /*histogram*/, uint64_t /*time*/) override {}
  void histogramData(uint32_t /*histogram*/, rocksdb::HistogramData* /*data*/) const override {}
};

}  // namespace cw::io
