#pragma once

#include <utility>

#include "base/wire.h"
#include "tap/records.h"

namespace cw::tap {

inline constexpr size_t kSumBytes = 6;

// Writes or reads a sequence of runs (docs/internals/tap-protocol.md). Times are coded against
// `now`, and some fields against the run before, so a reader must see the runs that the writer did.
// Nothing is lost, provided that the runs keep the rules of records.h. A malformed run fails the Reader.
class RunCodec {
 public:
  // With `legacy` it reads the runs of manifests 1 to 3, which it cannot write.
  explicit RunCodec(Nanos now, bool legacy = false) : now_(now), legacy_(legacy) {}

  void write(Writer& out, const Run& run);
  Run read(Reader& in);

  void write(Writer& out, const std::vector<Detail>& details) const;
  std::vector<Detail> read_details(Reader& in) const;

 private:
  void write(Writer& out, const Round& round, Nanos run_last);
  Round read_round(Reader& in, Nanos run_last);

  Nanos now_;
  bool legacy_;
  Nanos wall_offset_ = 0;
};

// Arithmetic that wraps, since a malformed message may hold any number.
constexpr int64_t wrapping_add(int64_t a, uint64_t b) { return static_cast<int64_t>(a + b); }
constexpr int64_t wrapping_sub(int64_t a, uint64_t b) { return static_cast<int64_t>(a - b); }

}  // namespace cw::tap
