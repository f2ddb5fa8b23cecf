#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/result.h"
#include "base/verdict.h"
#include "lab/check/connection_ids.h"

namespace cw::lab {

// Checks that each of a chain's flows is read in block order, with no block repeated, and none skipped but
// after a record of a gap in its log.
class BlockOrder {
 public:
  // Returns the connection_id() of the verdict's flow, or 0 if it is not one connection's. The caller must
  // check that of a connection's flow, whose first block may be of two that share a tag.
  Result<uint64_t> add(const Verdict& verdict, const ConnectionIds& ids = {});

 private:
  struct Flow {
    uint64_t next_block = 0;
    uint64_t connection = 0;
    uint32_t gaps = 0;  // Of its log, before its last verdict.
    bool ended = false;
  };
  struct Gaps {
    uint32_t count = 0;
    Nanos until = kLongAgo;
  };
  using Flows = boost::unordered_flat_map<std::pair<LogId, uint64_t>, Flow>;

  Flow& find(const Verdict& verdict);

  // A connection's flow is forgotten after one to two minutes of silence.
  Flows shared_;
  Flows recent_;
  Flows older_;
  boost::unordered_flat_map<LogId, Gaps> gaps_;
  Nanos recent_since_ = kLongAgo;
};

}  // namespace cw::lab
