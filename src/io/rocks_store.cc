#include "io/rocks_store.h"

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <mutex>

namespace cw::io {
namespace {

namespace fs = std::filesystem;

// Covers the keys of raft/layout.h too. No key of a group begins with this byte.
constexpr std::string_view kVersionKey = "#format";
constexpr std::string_view kVersion = "1";

// A file that says what corruption was met, since opening the store again might not meet it.
constexpr std::string_view kCorruptMark = "CORRUPT";

using Change = raft::Batch::Change;

// Only the order of the changes to one key matters, so those between two ranges can go by key.
std::vector<const Change*> in_key_order(const raft::Batch& batch) {
  std::vector<const Change*> order;
  order.reserve(batch.changes().size());
  for (const Change& change : batch.changes()) order.push_back(&change);
  for (auto first = order.begin(); first != order.end();) {
    const auto range = std::ranges::find(first, order.end(), raft::Batch::Kind::kEraseRange, &Change::kind);
    std::ranges::stable_sort(first, range, {}, &Change::key);
    first = range == order.end() ? range : std::next(range);
  }
  return order;
}

// RocksDB's own log file aborts the process when the disk has no room for a line.
class NodeLog final : public rocksdb::Logger {
 public:
  NodeLog() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*values*/) override {}
  void Logv(const char* format, va_list values) override {
    std::array<char, 1024> line{};
    std::vsnprintf(line.data(), line.size(), format, values);
    spdlog::warn("RocksDB: {}", line.data());
  }
};

rocksdb::Options make_options() {
  rocksdb::Options options;
  options.create_if_missing = true;
  // Writes then touch only memory, and the disk is met in sync(), off the runtime's thread.
  options.manual_wal_flush = true;
  // A torn tail is what a power cut leaves. Damage further in makes the store an old one, which the restart
  // rule allows for.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  options.max_bgerror_resume_count = 0;
  options.allow_fallocate = false;
  // Large, since each append rewrites its chain's head and only the last copy in a buffer is flushed.
  options.write_buffer_size = 128 << 20;
  options.max_write_buffer_number = 3;
  options.max_background_jobs = 2;
  options.max_file_opening_threads = 1;
  options.max_open_files = 512;
  options.level_compaction_dynamic_level_bytes = true;
  options.compression = rocksdb::kNoCompression;
  options.bottommost_compression = rocksdb::kLZ4Compression;
  options.bytes_per_sync = 1 << 20;
  options.avoid_unnecessary_blocking_io = true;
  options.info_log = std::make_shared<NodeLog>();
  options.stats_dump_period_sec = 0;

  rocksdb::BlockBasedTableOptions table;
  table.block_size = 16 << 10;
  table.block_cache = rocksdb::NewLRUCache(64 << 20, 2);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

class RocksStore final : public raft::Store {
 public:
  explicit RocksStore(fs::path folder) : folder_(std::move(folder)) {}

  Result<std::optional<std::string>> get(std::string_view key) const override { return get_at(nullptr, key); }
  Status scan(std::string_view begin, std::string_view end, const Visitor& visit) const override {
    return scan_at(nullptr, begin, end, false, visit);
  }
  Status scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const override {
    return scan_at(nullptr, begin, end, true, visit);
  }

  Status write(const raft::Batch& batch) override;
  Status sync() override;
  std::unique_ptr<View> snapshot() const override { return std::make_unique<Snapshot>(*this); }
  Status failure() const override;
  Status reopen() override;

 private:
  class Snapshot final : public View {
   public:
    explicit Snapshot(const RocksStore& store) : store_(store), held_(store.db_.get()) {}

    Result<std::optional<std::string>> get(std::string_view key) const override {
      return store_.get_at(held_.snapshot(), key);
    }
    Status scan(std::string_view begin, std::string_view end, const Visitor& visit) const override {
      return store_.scan_at(held_.snapshot(), begin, end, false, visit);
    }
    Status scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const override {
      return store_.scan_at(held_.snapshot(), begin, end, true, visit);
    }

   private:
    const RocksStore& store_;
    mutable rocksdb::ManagedSnapshot held_;
  };

  Result<std::optional<std::string>> get_at(const rocksdb::Snapshot* snapshot, std::string_view key) const;
  Status scan_at(const rocksdb::Snapshot* snapshot, std::string_view begin, std::string_view end,
                 bool backward, const Visitor& visit) const;
  Status open();
  Status set_aside();
  Status check_version();
  // Makes a failure lasting, and returns it.
  Status note(const rocksdb::Status& status) const;
  Status note(Error error) const;

  fs::path folder_;
  std::unique_ptr<rocksdb::DB> db_;  // Null only while the store has failed.
  // RocksDB aborts the process if a write reaches its log just after a flush of it has failed.
  std::mutex log_mutex_;
  mutable std::mutex mutex_;
  mutable Error error_;  // Guarded by the mutex.
  mutable std::atomic<bool> failed_ = false;
  mutable std::atomic<bool> corrupt_ = false;
};

Status RocksStore::write(const raft::Batch& batch) {
  if (failed_) return failure();
  size_t bytes = 16;
  for (const Change& change : batch.changes()) bytes += change.key.size() + change.value.size() + 12;
  rocksdb::WriteBatch changes(bytes);
  for (const Change* change : in_key_order(batch)) {
    const auto& [kind, key, value] = *change;
    const rocksdb::Status added = kind == raft::Batch::Kind::kPut     ? changes.Put(key, value)
                                  : kind == raft::Batch::Kind::kErase ? changes.Delete(key)
                                                                      : changes.DeleteRange(key, value);
    if (!added.ok()) return note(added);
  }
  const std::scoped_lock lock(log_mutex_);
  return failed_ ? failure() : note(db_->Write({}, &changes));
}

Status RocksStore::sync() {
  {
    const std::scoped_lock lock(log_mutex_);
    if (Status flushed = failed_ ? failure() : note(db_->FlushWAL(false)); !flushed) return flushed;
  }
  return note(db_->SyncWAL());
}

Status RocksStore::failure() const {
  if (!failed_) return {};
  const std::scoped_lock lock(mutex_);
  return error_;
}

Status RocksStore::reopen() {
  std::error_code error;
  if (!fs::exists(folder_ / kCorruptMark, error)) {
    Status opened = open();
    if (!corrupt_) return opened;
  }
  spdlog::error(
      "the store in {0} is corrupt, so it is set aside and refilled from the other replicas; "
      "{0}.corrupt/{1} says what was found",
      folder_.string(), kCorruptMark);
  const Status moved = set_aside();
  return moved ? open() : moved;
}

Result<std::optional<std::string>> RocksStore::get_at(const rocksdb::Snapshot* snapshot,
                                                      std::string_view key) const {
  if (failed_) return failure().error();
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  std::string value;
  const rocksdb::Status found = db_->Get(options, key, &value);
  if (found.IsNotFound()) return std::optional<std::string>();
  if (!found.ok()) return note(found).error();
  return std::optional(std::move(value));
}

Status RocksStore::scan_at(const rocksdb::Snapshot* snapshot, std::string_view begin, std::string_view end,
                           bool backward, const Visitor& visit) const {
  if (failed_) return failure();
  if (!end.empty() && begin >= end) return {};
  const rocksdb::Slice lower(begin);
  const rocksdb::Slice upper(end);
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.fill_cache = snapshot == nullptr;
  options.iterate_lower_bound = &lower;
  options.iterate_upper_bound = end.empty() ? nullptr : &upper;
  const std::unique_ptr<rocksdb::Iterator> row(db_->NewIterator(options));
  backward ? row->SeekToLast() : row->SeekToFirst();
  while (row->Valid() && visit(row->key().ToStringView(), row->value().ToStringView())) {
    backward ? row->Prev() : row->Next();
  }
  return note(row->status());
}

Status RocksStore::open() {
  db_.reset();
  failed_ = corrupt_ = false;
  std::error_code error;
  fs::create_directories(folder_, error);  // Opening says why, if this failed.
  rocksdb::DB* db = nullptr;
  const rocksdb::Status opened = rocksdb::DB::Open(make_options(), folder_, &db);
  db_.reset(db);
  return opened.ok() ? check_version() : note(opened);
}

Status RocksStore::set_aside() {
  db_.reset();
  const fs::path aside = fs::path(folder_) += ".corrupt";
  std::error_code error;
  fs::remove_all(aside, error);
  if (!error) fs::rename(folder_, aside, error);
  if (!error) return {};
  return note(fail(Code::kIo, "cannot move the corrupt store to {}: {}", aside.string(), error.message()));
}

Status RocksStore::check_version() {
  const auto version = get(kVersionKey);
  if (!version) return version.error();
  if (*version == kVersion) return {};
  bool empty = true;
  if (Status scanned = scan("", "", [&](auto, auto) { return empty = false; }); !scanned) return scanned;
  if (!empty) {
    return note(fail(Code::kInvalid, "the store in {} has format {}, and this program reads format {}",
                     folder_.string(), version->value_or("unknown"), kVersion));
  }
  raft::Batch batch;
  batch.put(kVersionKey, std::string(kVersion));
  const Status written = write(batch);
  return written ? sync() : written;
}

Status RocksStore::note(const rocksdb::Status& status) const {
  if (status.ok()) return {};
  if (status.IsCorruption()) {
    corrupt_ = true;
    std::ofstream(folder_ / kCorruptMark) << status.ToString() << '\n';
  }
  return note(fail(status.IsNoSpace() ? Code::kLimit : Code::kIo, "the store in {} failed: {}",
                   folder_.string(), status.ToString()));
}

Status RocksStore::note(Error error) const {
  const std::scoped_lock lock(mutex_);
  if (!failed_) error_ = std::move(error);
  failed_ = true;
  return error_;
}

}  // namespace

Result<std::unique_ptr<raft::Store>> open_rocks_store(const fs::path& folder) {
  std::unique_ptr<raft::Store> store =
      std::make_unique<RocksStore>(folder.has_filename() ? folder : folder.parent_path());
  const Status opened = store->reopen();
  if (!opened && opened.error().code != Code::kLimit) return opened.error();
  return store;
}

}  // namespace cw::io
