#pragma once

#include <map>

#include "ledger/protocol.h"
#include "ledger/rows.h"

namespace cw::ledger {

// For each tenant, the revision of the cluster's state that withdrew its last token. The operator's name is
// empty.
//
// A group keeps these itself, and holds each read against them. So a gateway that cannot hear group 0 goes on
// serving the tokens that it knows, and gets nothing for one that has been withdrawn.
class Withdrawals {
 public:
  using Map = google::protobuf::Map<std::string, uint64_t>;

  void load(Rows& rows);

  // `news` has all the withdrawals from last() up to its own last.
  void add(const Map& news, raft::Batch& changes);

  uint64_t last() const { return tenants_.empty() ? 0 : tenants_.rbegin()->first; }
  uint64_t last_of(const std::string& tenant) const {
    return revisions_.contains(tenant) ? revisions_.at(tenant) : 0;
  }
  void list_after(uint64_t revision, Map& found) const;

 private:
  std::map<uint64_t, std::string> tenants_;
  std::map<std::string, uint64_t> revisions_;
};

}  // namespace cw::ledger
