#pragma once

#include <map>

#include "raft/store.h"

namespace cw::raft {

// A store that fails only when condemned, and keeps nothing once it is destroyed. A copy is independent of
// its original.
class MemoryStore : public Store {
 public:
  Result<std::optional<std::string>> get(std::string_view key) const override;
  Status scan(std::string_view begin, std::string_view end, const Visitor& visit) const override;
  Status scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const override;
  Error condemn(std::string_view cause) const override;

  Status write(const Batch& batch) override;
  Status sync() override { return failure_; }
  std::unique_ptr<View> snapshot() const override;
  Status failure() const override { return failure_; }
  Status reopen() override { return failure_; }

  size_t size() const { return rows_.size(); }

 private:
  using Rows = std::map<std::string, std::string, std::less<>>;

  std::pair<Rows::const_iterator, Rows::const_iterator> range(std::string_view begin,
                                                              std::string_view end) const;

  Rows rows_;
  mutable Status failure_;
};

}  // namespace cw::raft
