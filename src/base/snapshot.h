#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/wire.h"

// An exact copy of some objects' state, for another process of the same machine. A class lists its members
// once, for both ways:
//
//     void keep(auto& snapshot) { snapshot(count_, names_); }
//
// Without that, a type is a standard container, or plain data that holds no pointer.
//
// Plain data goes as it lies in memory. So a snapshot ends with a hash of the sizes of all its types, and a
// build in which one differs refuses it. Any other change to what is kept needs a new format number in the
// message that holds the snapshot.
namespace cw {

template <typename Stream>
class Snapshot {
 public:
  static constexpr bool kReads = std::is_same_v<Stream, Reader>;

  // What it reads into must be newly made.
  explicit Snapshot(Stream& stream) : stream_(stream) {}

  void operator()(auto&... members) { (keep(members), ...); }

  // Writes this length of a list, or returns the one that it reads.
  size_t length(size_t own) {
    if constexpr (kReads) {
      return stream_.count();
    } else {
      stream_.varint(own);
      return own;
    }
  }

  // For a pointer that may be null. What it reads into is made of `arguments`.
  template <typename T>
  void optional(std::unique_ptr<T>& pointer, const auto&... arguments) {
    bool has = pointer != nullptr;
    keep(has);
    if (kReads) pointer = has ? std::make_unique<T>(arguments...) : nullptr;
    if (has) keep(*pointer);
  }

  void fail() {
    if constexpr (kReads) stream_.fail();
  }

  // Call it last. Returns whether all that was read is sound.
  bool finish() {
    uint64_t written = layout_;
    raw(&written, sizeof written);
    if constexpr (kReads) return stream_.ok() && written == layout_;
    return true;
  }

 private:
  void raw(void* data, size_t size) { stream_.raw(data, size); }

  template <typename T>
  void keep(T& value) {
    layout_ = (layout_ + sizeof value) * 0x9e3779b97f4a7c15;
    if constexpr (requires { value.keep(*this); }) {
      value.keep(*this);
    } else if constexpr (std::is_trivially_copyable_v<T>) {
      static_assert(!std::is_pointer_v<T>);
      raw(&value, sizeof value);
    } else if constexpr (requires { typename T::key_type; }) {
      keep_keyed(value);
    } else {
      if constexpr (requires { value.resize(0); }) value.resize(length(value.size()));
      for (auto& each : value) keep(each);
    }
  }

  void keep(std::vector<uint8_t>& bytes) {
    bytes.resize(length(bytes.size()));
    raw(bytes.data(), bytes.size());
  }

  template <typename First, typename Second>
  void keep(std::pair<First, Second>& pair) {
    (*this)(const_cast<std::remove_const_t<First>&>(pair.first), pair.second);
  }

  template <typename T>
  void keep(std::optional<T>& value) {
    bool has = value.has_value();
    keep(has);
    if (has) keep(kReads ? value.emplace() : *value);
  }

  // Those that shared an object do so again. Each object has a number, from 1.
  template <typename T>
  void keep(std::shared_ptr<T>& pointer) {
    uint64_t number = pointer ? numbers_.try_emplace(pointer.get(), shared_.size() + 1).first->second : 0;
    keep(number);
    if (number > shared_.size() + 1) return fail();
    if (number > shared_.size()) {
      if (kReads) pointer = std::make_shared<T>();
      shared_.push_back(pointer);
      keep(*pointer);
    } else if (number > 0) {
      pointer = std::static_pointer_cast<T>(shared_[number - 1]);
    }
  }

  template <typename Table>
  void keep_keyed(Table& table) {
    const size_t size = length(table.size());
    if constexpr (!kReads) {
      for (auto& each : table) keep(const_cast<typename Table::value_type&>(each));
    } else if constexpr (requires { typename Table::mapped_type; }) {
      read_into<std::pair<typename Table::key_type, typename Table::mapped_type>>(table, size);
    } else {
      read_into<typename Table::key_type>(table, size);
    }
  }

  template <typename Item>
  void read_into(auto& table, size_t size) {
    for (; size > 0; --size) {
      Item item{};
      keep(item);
      table.insert(std::move(item));
    }
  }

  Stream& stream_;
  uint64_t layout_ = 0;
  std::map<const void*, uint64_t> numbers_;
  std::vector<std::shared_ptr<void>> shared_;
};

std::string snapshot_of(auto& state) {
  std::string bytes;
  Writer out(bytes);
  Snapshot snapshot(out);
  snapshot(state);
  snapshot.finish();
  return bytes;
}

// If this fails, `state` is only fit to be destroyed.
bool restore_from(std::string_view bytes, auto& state) {
  Reader in(bytes);
  Snapshot snapshot(in);
  snapshot(state);
  return snapshot.finish() && in.done();
}

}  // namespace cw
