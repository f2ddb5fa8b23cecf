#pragma once

#include <rocksdb/db.h>

#include <functional>
#include <thread>

namespace cw::io {

// Reads a database's tables over and over and checks their checksums. Old verdicts are seldom read, and
// damage to them would otherwise lie unseen until other replicas had been lost too.
class Scrubber {
 public:
  using Found = std::function<void(const rocksdb::Status& failure)>;

  // Checks a first part of the tables before it returns, which is all of a small store, and the rest slowly
  // on a thread of its own. `found` is called from either, whenever a table cannot be read.
  Scrubber(rocksdb::DB& db, Found found);

 private:
  // Returns the bytes that it read: 0 at the end of a pass.
  uint64_t check_next();
  void run(const std::stop_token& stop);

  rocksdb::DB& db_;
  Found found_;
  std::vector<rocksdb::LiveFileMetaData> unchecked_;  // In this pass.
  std::jthread thread_;
};

}  // namespace cw::io
