#pragma once

#include <map>

#include "raft/store.h"

namespace cw::raft {

// A view as it will be once some changes are written to it. They wait in memory, the last for each key.
class Overlay final : public View {
 public:
  explicit Overlay(const View& below) : below_(below) {}

  Result<std::optional<std::string>> get(std::string_view key) const override;
  Status scan(std::string_view begin, std::string_view end, const Visitor& visit) const override;
  Status scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const override;
  Error condemn(std::string_view cause) const override { return below_.condemn(cause); }

  void add(Batch changes);  // None may erase a range.
  Batch take();             // All that wait, in the order of their keys.

  size_t rows() const { return rows_.size(); }

 private:
  const View& below_;
  std::map<std::string, std::optional<std::string>, std::less<>> rows_;  // An erased one has no value.
};

}  // namespace cw::raft
