#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "base/slice.h"
#include "kernel/program.h"
#include "kernel/programs/terms_layout.h"

namespace cw::kernel {

// A program's map of points. Wherever there is a VXLAN point, it also has the one that asks for fragments.
// Wherever there are only slices, it has the one that leads to their map.
//
// Linux gives the memory of an entry that is replaced or deleted to the next one at once, though a program
// may still be reading it. That frame would be logged for another point or chain. So no entry is written
// needlessly, and none while a program may have one that was freed.
class PointMap {
 public:
  explicit PointMap(Program program) : program_(std::move(program)) {}

  bool put(const PointKey& key, const Slice& slice, PointValue value);  // Sets errno if it fails.
  void erase(const PointKey& key, const Slice& slice);

  // If they cannot be written, there are none.
  void set_terms(const TermsKey& key, const std::optional<Terms>& terms);

  // The next write would wait. The second does that now, so call it when there is nothing else to do.
  bool has_freed() const { return has_freed_; }
  void await_readers();

 private:
  using Place = std::pair<int, std::string>;  // A map, and a key's bytes.

  bool write_entry(int map, const auto& key, const auto& value);
  void delete_entry(int map, const auto& key);
  bool lead_to_slices(const PointKey& key);
  void erase_plain(const PointKey& key, const Slice& slice);

  Program program_;
  int map_ = program_.map("points");
  int slices_ = program_.map("slices");
  int selectors_ = program_.map("selectors");
  std::map<Place, std::string> entries_;
  bool has_freed_ = false;
  std::map<uint64_t, std::set<Slice>> plain_;                            // By hook.
  std::map<uint64_t, std::set<std::pair<uint16_t, uint32_t>>> tunnels_;  // By hook, their ports and VNIs.
};

}  // namespace cw::kernel
