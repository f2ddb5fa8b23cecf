#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "decide/bits.h"
#include "decide/copies.h"

namespace cw::decide {

using Digests = boost::unordered_flat_set<uint64_t>;

// The entries of a link whose far tap logs nothing for now, oldest first. Nearly all only wait to be charged
// to that tap's count, so they have no index, and no tick looks at them unless one may have turned up.
class Parked {
 public:
  static constexpr size_t kSavedBytes = 25;  // For each.

  // All but its digest.
  struct Entry {
    uint64_t envelope = 0;
    Nanos lo = 0;
    Nanos hi = 0;
    uint32_t connection = 0;
    Source source;
    uint8_t ttl = 0;
    bool is_gone = false;

    Names names(uint64_t digest) const { return {digest, digest, envelope, connection}; }
  };

  void add(uint64_t digest, const Entry& entry) {
    if (entries_.back_free_capacity() == 0 || digests_.back_free_capacity() == 0) make_room();
    digests_.push_back(digest);
    entries_.push_back(entry);
  }

  bool empty() const { return entries_.empty(); }
  size_t size() const { return entries_.size() - gone_; }
  size_t bytes() const { return entries_.capacity() * (sizeof(Entry) + sizeof(uint64_t)); }

  // These have the same places. Some entries are gone, but never the first.
  std::span<const uint64_t> digests() const { return {digests_.data(), digests_.size()}; }
  std::span<const Entry> entries() const { return {entries_.data(), entries_.size()}; }

  void for_each(const auto& visit, size_t from = 0) const {
    for (size_t at = from; at < entries_.size(); ++at) {
      if (!entries_[at].is_gone) visit(digests_[at], entries_[at]);
    }
  }

  // Visits each once, until credit_again().
  void credit(const auto& visit) { for_each(visit, std::exchange(credited_, entries_.size())); }
  void credit_again() { credited_ = 0; }

  // Takes out those with one of these digests. `visit` also hears whether each has been credited.
  void take(const Digests& wanted, const std::function<void(uint64_t, const Entry&, bool)>& visit);
  // Takes out the first so many that are not gone.
  void pop(size_t count);

  void rename(const std::function<void(Names&)>& rename);
  void transfer(Archive& archive);

 private:
  void make_room();

  Queue<uint64_t> digests_;  // Apart, since a search reads only these.
  Queue<Entry> entries_;
  size_t gone_ = 0;
  size_t credited_ = 0;
};

}  // namespace cw::decide
