#include "store/rocks_store.h"

#include <rocksdb/db.h>
#include <rocksdb/experimental.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <mutex>

#include "os/files.h"
#include "store/rocks_checks.h"
#include "store/rocks_files.h"
#include "store/rocks_scrubber.h"

namespace cw::io {
namespace {

namespace fs = std::filesystem;

// Covers the keys of raft/layout.h too. No key of a group begins with this byte.
constexpr std::string_view kVersionKey = "#format";
constexpr std::string_view kVersion = "2";
constexpr std::string_view kVersionWithoutTally = "1";
constexpr std::string_view kTallyKey = "#tally";

// A file that says what corruption was met, since opening the store again might not meet it.
constexpr std::string_view kCorruptMark = "CORRUPT";

constexpr uint64_t kMostReserve = uint64_t{4} << 30;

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

// Whether the fault lies in what the files hold. Otherwise it is the machine's: a lock, a permission, a
// limit.
bool is_damage(const rocksdb::Status& status) {
  const std::string text = status.ToString();
  const auto says = [&](std::string_view words) { return text.find(words) != std::string::npos; };
  const bool unreadable = (says("While pread") || says("While reading")) && says(std::strerror(EIO));
  return status.IsCorruption() || status.IsPathNotFound() || unreadable;
}

rocksdb::Options make_options(GapFinder& gaps) {
  rocksdb::Options options;
  // Writes then touch only memory, and the disk is met in sync(), off the runtime's thread.
  options.manual_wal_flush = true;
  // A torn tail is what a power cut leaves. Damage further in makes the store an old one, which the restart
  // rule allows for, provided that nothing after the damage is replayed.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  options.wal_filter = &gaps;
  options.merge_operator = std::make_shared<TallyMerger>();
  options.statistics = std::make_shared<FailedReads>();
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
  explicit RocksStore(const fs::path& folder, OnOpen on_open = {})
      : folder_(folder.has_filename() ? folder : folder.parent_path()), on_open_(std::move(on_open)) {}

  Result<std::optional<std::string>> get(std::string_view key) const override { return get_at(nullptr, key); }
  Status scan(std::string_view begin, std::string_view end, const Visitor& visit) const override {
    return scan_at(nullptr, begin, end, false, visit);
  }
  Status scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const override {
    return scan_at(nullptr, begin, end, true, visit);
  }

  Error condemn(std::string_view cause) const override;

  Status write(const raft::Batch& batch) override;
  Status sync() override;
  std::unique_ptr<View> snapshot() const override { return std::make_unique<Snapshot>(*this); }
  Status failure() const override;
  Status reopen() override;
  void reclaim_room();
  uint64_t bytes() const;
  Status open_to_read();
  bool has_gap() const { return gaps_.found(); }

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
    Error condemn(std::string_view cause) const override { return store_.condemn(cause); }

   private:
    const RocksStore& store_;
    mutable rocksdb::ManagedSnapshot held_;
  };

  Result<std::optional<std::string>> get_at(const rocksdb::Snapshot* snapshot, std::string_view key) const;
  Status scan_at(const rocksdb::Snapshot* snapshot, std::string_view begin, std::string_view end,
                 bool backward, const Visitor& visit) const;
  Status open();
  void close();
  Status set_aside();
  Status prove_whole();
  Status take_into_use();
  // Makes a failure lasting, and returns it.
  Status note(const rocksdb::Status& status) const;
  Status note(Error error) const;

  fs::path folder_;
  OnOpen on_open_;
  bool read_only_ = false;
  GapFinder gaps_;
  std::unique_ptr<rocksdb::DB> db_;  // Null only while the store has failed.
  uint64_t serial_ = 0;              // Of the last write.
  // RocksDB aborts the process if a write reaches its log just after a flush of it has failed.
  std::mutex log_mutex_;
  mutable std::mutex mutex_;
  mutable Error error_;  // Guarded by the mutex.
  mutable std::atomic<bool> failed_ = false;
  mutable std::atomic<bool> corrupt_ = false;
  std::optional<Scrubber> scrubber_;  // Last, since its thread uses the rest.
};

Status RocksStore::write(const raft::Batch& batch) {
  if (failed_) return failure();
  if (read_only_) return fail(Code::kDenied, "the store in {} is open only to be read", folder_.string());
  size_t bytes = 48;
  for (const Change& change : batch.changes()) bytes += change.key.size() + change.value.size() + 12;
  rocksdb::WriteBatch changes(bytes);
  for (const Change* change : in_key_order(batch)) {
    const auto& [kind, key, value] = *change;
    const rocksdb::Status added = kind == raft::Batch::Kind::kPut     ? changes.Put(key, value)
                                  : kind == raft::Batch::Kind::kErase ? changes.Delete(key)
                                                                      : changes.DeleteRange(key, value);
    if (!added.ok()) return note(added);
  }
  if (Status added = note(changes.Merge(kTallyKey, Tally{1, ++serial_}.pack())); !added) return added;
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

// It is only a hint, so a failure changes nothing. A flush begins a new log.
void RocksStore::reclaim_room() {
  const std::scoped_lock lock(log_mutex_);
  if (failed_) return;
  rocksdb::FlushOptions options;
  options.wait = false;
  options.allow_write_stall = true;
  db_->Flush(options).PermitUncheckedError();
  rocksdb::experimental::SuggestCompactRange(db_.get(), nullptr, nullptr).PermitUncheckedError();
}

uint64_t RocksStore::bytes() const {
  if (failed_) return 0;
  uint64_t tables = 0;
  uint64_t buffers = 0;
  db_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &tables);
  db_->GetIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &buffers);
  return tables + buffers;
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
  options.iterate_lower_bound = &lower;
  options.iterate_upper_bound = end.empty() ? nullptr : &upper;
  const uint64_t failed_before = FailedReads::on_this_thread();
  const auto skipped = [&] { return FailedReads::on_this_thread() != failed_before; };
  const std::unique_ptr<rocksdb::Iterator> row(db_->NewIterator(options));
  backward ? row->SeekToLast() : row->SeekToFirst();
  while (row->Valid() && !skipped() && visit(row->key().ToStringView(), row->value().ToStringView())) {
    backward ? row->Prev() : row->Next();
  }
  if (!row->status().ok() || !skipped()) return note(row->status());
  // The iterator has lost the cause. If that is damage, this meets it again.
  const rocksdb::Status cause = db_->VerifyChecksum();
  return note(cause.ok() ? rocksdb::Status::IOError("a table could not be read") : cause);
}

Status RocksStore::open() {
  close();
  failed_ = corrupt_ = false;
  gaps_ = {};
  std::error_code error;
  fs::create_directories(folder_, error);  // Opening says why, if this failed.
  rocksdb::Options options = make_options(gaps_);
  options.create_if_missing = true;
  rocksdb::DB* db = nullptr;
  const rocksdb::Status opened = rocksdb::DB::Open(options, folder_, &db);
  db_.reset(db);
  Status status = opened.ok() ? prove_whole() : note(opened);
  if (status) status = take_into_use();
  if (status && on_open_) status = on_open_(*this);
  return status ? status : note(status.error());
}

Status RocksStore::open_to_read() {
  read_only_ = true;
  if (const auto mark = read_trimmed(folder_ / kCorruptMark)) return condemn(*mark);
  rocksdb::Options options = make_options(gaps_);
  options.avoid_unnecessary_blocking_io = false;  // RocksDB asserts that it purges only what it may write.
  rocksdb::DB* db = nullptr;
  const rocksdb::Status opened = rocksdb::DB::OpenForReadOnly(options, folder_, &db);
  db_.reset(db);
  const Status whole = opened.ok() ? prove_whole() : note(opened);
  return whole ? note(db_->VerifyChecksum()) : whole;
}

void RocksStore::close() {
  scrubber_.reset();
  db_.reset();
}

Status RocksStore::set_aside() {
  close();
  const fs::path aside = fs::path(folder_) += ".corrupt";
  std::error_code error;
  fs::remove_all(aside, error);
  if (!error) fs::rename(folder_, aside, error);
  if (!error) return {};
  return note(fail(Code::kIo, "cannot move the corrupt store to {}: {}", aside.string(), error.message()));
}

// A store of the first version has no tally, and gets one that counts from now.
Status RocksStore::prove_whole() {
  const auto version = get(kVersionKey);
  if (!version) return version.error();
  if (*version && *version != kVersion && *version != kVersionWithoutTally) {
    return note(fail(Code::kInvalid, "the store in {} has format {}, and this program reads format {}",
                     folder_.string(), **version, kVersion));
  }
  const auto saved = get(kTallyKey);
  if (!saved) return saved.error();
  const Tally tally = Tally::unpack(saved->value_or(""));
  if (tally.has_hole())
    return condemn(fmt::format("it holds {} of its first {} writes", tally.writes, tally.last_serial));
  serial_ = tally.last_serial;

  bool empty = true;
  if (Status scanned = scan("", "", [&](auto, auto) { return empty = false; }); !scanned) return scanned;
  if (!*version && !empty) return condemn("it has lost its first write");
  return {};
}

Status RocksStore::take_into_use() {
  // Another failure may be the machine's, and then the next pass tries again.
  scrubber_.emplace(*db_, [this](const rocksdb::Status& status) {
    if (is_damage(status)) (void)note(status);
  });
  if (const auto version = get(kVersionKey); !version || *version == kVersion) return failure();
  raft::Batch batch;
  batch.put(kVersionKey, std::string(kVersion));
  const Status written = write(batch);
  return written ? sync() : written;
}

Error RocksStore::condemn(std::string_view cause) const {
  if (failed_) return failure().error();  // What seemed to be missing may only have been refused.
  if (!corrupt_.exchange(true) && !read_only_)
    (void)write_file(folder_ / kCorruptMark, fmt::format("{}\n", cause));
  return note(fail(Code::kIo, "the store in {} is damaged: {}", folder_.string(), cause)).error();
}

Status RocksStore::note(const rocksdb::Status& status) const {
  if (status.ok()) return {};
  if (is_damage(status)) return condemn(status.ToString());
  // A write that waits for a compaction gets that one's failure only as text.
  const bool is_full = status.IsNoSpace() || status.ToString().ends_with(std::strerror(ENOSPC));
  return note(fail(is_full ? Code::kLimit : Code::kIo, "the store in {} failed: {}", folder_.string(),
                   status.ToString()));
}

Status RocksStore::note(Error error) const {
  const std::scoped_lock lock(mutex_);
  if (!failed_) error_ = std::move(error);
  failed_ = true;
  return error_;
}

}  // namespace

Result<std::unique_ptr<raft::Store>> open_rocks_store(const fs::path& folder, OnOpen on_open) {
  std::unique_ptr<raft::Store> store = std::make_unique<RocksStore>(folder, std::move(on_open));
  const Status opened = store->reopen();
  if (!opened && opened.error().code != Code::kLimit) return opened.error();
  return store;
}

Result<StoreCopy> read_rocks_store(const fs::path& folder) {
  if (is_in_use(folder))
    return fail(Code::kConflict, "a running node has the store in {}; stop it first", folder.string());
  auto store = std::make_unique<RocksStore>(folder);
  if (Status opened = store->open_to_read(); !opened) return opened.error();
  std::string damage = find_log_damage(folder);
  if (damage.empty() && store->has_gap()) damage = "writes are missing between two of its logs";
  return StoreCopy{std::move(store), std::move(damage)};
}

uint64_t disk_reserve(uint64_t capacity, uint64_t store_bytes) {
  return std::min(capacity / 10 + store_bytes, kMostReserve);
}

uint64_t bytes_of(const raft::Store& store) { return dynamic_cast<const RocksStore&>(store).bytes(); }

void reclaim_room(raft::Store& store) { dynamic_cast<RocksStore&>(store).reclaim_room(); }

}  // namespace cw::io
