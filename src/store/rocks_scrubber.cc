#include "store/rocks_scrubber.h"

#include <rocksdb/convenience.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

namespace cw::io {
namespace {

constexpr uint64_t kBytesAtStart = 512 << 20;
constexpr uint64_t kBytesPerMillisecond = 8 << 10;
constexpr std::chrono::milliseconds kBetweenPasses{5000};

std::vector<rocksdb::LiveFileMetaData> tables_of(rocksdb::DB& db) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  db.GetLiveFilesMetaData(&tables);
  return tables;
}

}  // namespace

Scrubber::Scrubber(rocksdb::DB& db, Found found)
    : db_(db), found_(std::move(found)), unchecked_(tables_of(db)) {
  for (uint64_t bytes = 0; bytes < kBytesAtStart && !unchecked_.empty();) bytes += check_next();
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

uint64_t Scrubber::check_next() {
  if (unchecked_.empty()) {
    unchecked_ = tables_of(db_);
    return 0;
  }
  const rocksdb::LiveFileMetaData table = std::move(unchecked_.back());
  unchecked_.pop_back();
  rocksdb::ReadOptions reading;
  reading.fill_cache = false;
  rocksdb::Options options = db_.GetOptions();
  options.info_log = nullptr;  // It would warn that the table is opened without its manifest.
  const rocksdb::Status checked =
      rocksdb::VerifySstFileChecksum(options, {}, reading, table.db_path + table.name);
  // A compaction may have replaced it since the pass began.
  if (!checked.ok() &&
      std::ranges::count(tables_of(db_), table.file_number, &rocksdb::LiveFileMetaData::file_number) > 0) {
    found_(checked);
  }
  return table.size;
}

void Scrubber::run(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (!stop.stop_requested()) {
    const uint64_t bytes = check_next();
    const auto rest = bytes == 0 ? kBetweenPasses : std::chrono::milliseconds(bytes / kBytesPerMillisecond);
    never.wait_for(lock, stop, rest, [] { return false; });
  }
}

}  // namespace cw::io
