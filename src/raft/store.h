#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace cw::raft {

// Appends the low `size` bytes of `value`, high byte first, so that keys sort as their numbers do.
void append_ordered(std::string& key, uint64_t value, size_t size = 8);
uint64_t read_ordered(std::string_view bytes);

// The least key after every key that begins with `prefix`, or "" if there is none.
std::string prefix_end(std::string_view prefix);

// Keys and values to read, ordered by their bytes. In a range, an empty `end` means no limit.
class View {
 public:
  // Returns whether to go on. Its arguments last only for the call, and it must not write to the store.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~View() = default;

  virtual Result<std::optional<std::string>> get(std::string_view key) const = 0;

  // Both visit the keys in [begin, end): `scan` from the least, `scan_back` from the greatest.
  virtual Status scan(std::string_view begin, std::string_view end, const Visitor& visit) const = 0;
  virtual Status scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const = 0;

  // Reports that the store holds what no replica could have written. It fails, and its next start sets it
  // aside. Only for damage to this one copy: a cause that every replica shares would empty them all.
  virtual Error condemn(std::string_view cause) const = 0;
};

// Changes that take effect in order, all or none.
class Batch {
 public:
  enum class Kind : uint8_t { kPut, kErase, kEraseRange };
  struct Change {
    Kind kind;
    std::string key;
    std::string value;  // For a range, its end.
  };

  // `prefix` goes in front of every key.
  explicit Batch(std::string prefix = {}) : prefix_(std::move(prefix)) {}

  void put(std::string_view key, std::string value);
  void erase(std::string_view key);
  // Erases [begin, end). `end` may be empty only in a batch with a prefix, and then means the prefix's end.
  void erase_range(std::string_view begin, std::string_view end);
  void append(Batch other);

  const std::vector<Change>& changes() const { return changes_; }
  std::vector<Change> take() && { return std::move(changes_); }

 private:
  std::string prefix_;
  std::vector<Change> changes_;
};

// One process's disk. A crash keeps every synced write, and some first part of the later ones. Whatever has
// happened to its files, it opens with some first part of its writes, which may be none.
//
// A failure of any call, a read included, is lasting: every later write and sync fails too. Its code is
// kLimit if the disk is full, which `reopen` can cure, and kIo otherwise.
class Store : public View {
 public:
  // Visible at once, and durable after the next sync. Does not wait for the disk.
  virtual Status write(const Batch& batch) = 0;

  // Blocks until every earlier write is durable. The only call that may come from another thread.
  virtual Status sync() = 0;

  // The contents as they are now. It must be destroyed before the store is closed or reopened.
  virtual std::unique_ptr<View> snapshot() const = 0;

  virtual Status failure() const = 0;

  // Starts again from what is on the disk, as after a crash.
  virtual Status reopen() = 0;
};

// The keys of another view that begin with a prefix, shown without it.
class PrefixView final : public View {
 public:
  PrefixView(const View& whole, std::string prefix) : whole_(whole), prefix_(std::move(prefix)) {}

  const std::string& prefix() const { return prefix_; }
  void set_prefix(std::string prefix) { prefix_ = std::move(prefix); }

  Result<std::optional<std::string>> get(std::string_view key) const override;
  Status scan(std::string_view begin, std::string_view end, const Visitor& visit) const override;
  Status scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const override;
  Error condemn(std::string_view cause) const override { return whole_.condemn(cause); }

 private:
  Visitor without_prefix(const Visitor& visit) const;

  const View& whole_;
  std::string prefix_;
};

}  // namespace cw::raft
