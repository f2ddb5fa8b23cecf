#pragma once

#include <deque>
#include <functional>
#include <map>

#include "ledger.pb.h"

namespace cw::ledger {

// The writes that wait for one group. Tenants take turns, and each may have only so much on its way, so a
// write waits behind a bounded part of another tenant's flood, here and in the group's log.
class WriteQueue {
 public:
  using Write = pb::LedgerCommand::Write;

  struct Parcel {
    pb::LedgerCommand command;
    std::vector<std::pair<std::string, size_t>> charges;  // The tenant and the bytes of each write.
  };

  void push(const std::string& tenant, Write write) { lanes_[tenant].writes.push_back(std::move(write)); }
  void erase_if(const std::function<bool(const Write&)>& unwanted);
  bool empty() const;

  // One command's worth, which is nothing if only tenants that have used their share are waiting.
  Parcel take();

  // Call one of these for each parcel.
  void delivered(const Parcel& parcel);
  void put_back(Parcel& parcel);

 private:
  struct Lane {
    std::deque<Write> writes;
    size_t bytes_out = 0;
  };

  std::map<std::string, Lane> lanes_;  // By tenant.
  std::string served_last_;
};

}  // namespace cw::ledger
