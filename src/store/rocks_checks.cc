#include "store/rocks_checks.h"

#include <rocksdb/write_batch.h>
#include <spdlog/spdlog.h>

#include "base/wire.h"

namespace cw::io {
namespace {

thread_local uint64_t failed_reads = 0;

}  // namespace

Tally Tally::unpack(std::string_view bytes) {
  Reader in(bytes);
  return {in.varint(), in.varint()};
}

std::string Tally::pack() const {
  std::string bytes;
  Writer(bytes).varint(writes);
  Writer(bytes).varint(last_serial);
  return bytes;
}

bool TallyMerger::Merge(const rocksdb::Slice& /*key*/, const rocksdb::Slice* earlier,
                        const rocksdb::Slice& later, std::string* merged, rocksdb::Logger* /*logger*/) const {
  Tally sum = Tally::unpack(later.ToStringView());
  if (earlier != nullptr) sum.writes += Tally::unpack(earlier->ToStringView()).writes;
  *merged = sum.pack();
  return true;
}

// A batch begins with the sequence number of its first change, and each change takes one.
auto GapFinder::LogRecordFound(unsigned long long /*log*/, const std::string& file,
                               const rocksdb::WriteBatch& batch, rocksdb::WriteBatch* /*replacement*/,
                               bool* /*replaced*/) -> WalProcessingOption {
  if (batch.Count() == 0) return WalProcessingOption::kContinueProcessing;
  const uint64_t sequence = Reader(batch.Data()).fixed(sizeof sequence);
  if (next_sequence_.value_or(sequence) != sequence) {
    spdlog::warn("{} goes on after writes that are missing, so the store keeps only those before them", file);
    found_ = true;
    return WalProcessingOption::kStopReplay;
  }
  next_sequence_ = sequence + batch.Count();
  return WalProcessingOption::kContinueProcessing;
}

uint64_t FailedReads::on_this_thread() { return failed_reads; }

void FailedReads::recordTick(uint32_t ticker, uint64_t count) {
  if (ticker == rocksdb::BLOCK_CACHE_DATA_MISS || ticker == rocksdb::NO_FILE_ERRORS) failed_reads += count;
  if (ticker == rocksdb::BLOCK_CACHE_DATA_ADD) failed_reads -= count;
}

}  // namespace cw::io
