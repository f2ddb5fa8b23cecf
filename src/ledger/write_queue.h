#pragma once

#include <deque>
#include <functional>
#include <map>

#include "ledger.pb.h"

namespace cw::ledger {

// The writes that wait for one group. Tenants that have little to write share commands. One that has much
// gets commands of its own, marked as bulk, which a busy leader may hold back without delaying anyone else.
// Each tenant may have only so much on its way.
class WriteQueue {
 public:
  using Write = pb::LedgerCommand::Write;

  struct Charge {
    std::string tenant;
    size_t bytes = 0;
    size_t weight = 0;
  };
  struct Parcel {
    pb::LedgerCommand command;
    size_t bytes = 0;
    size_t weight = 0;
    std::vector<Charge> charges;  // One for each write.
  };

  // `weight` is bytes_at_most() of its verdicts.
  void push(const std::string& tenant, Write write, size_t weight);
  void erase_if(const std::function<bool(const Write&)>& unwanted);
  bool empty() const;

  // One command's worth, shared ones first. It is nothing if all that waits must wait for others to return.
  Parcel take();

  // Call one of these for each parcel.
  void delivered(const Parcel& parcel);
  void put_back(Parcel& parcel);

 private:
  struct Waiting {
    Write write;
    size_t bytes = 0;
    size_t weight = 0;
  };
  struct Lane {
    std::deque<Waiting> writes;
    size_t bytes_waiting = 0;
    size_t bytes_out = 0;
    int bulk_commands_out = 0;

    bool light() const;
  };
  using Lanes = std::map<std::string, Lane>;  // By tenant.

  std::vector<Lanes::iterator> lanes_after(const std::string& tenant);
  bool load(Parcel& parcel, Lanes::value_type& lane);

  Lanes lanes_;
  std::string shared_last_;  // The tenants that were served last.
  std::string bulk_last_;
  int shared_commands_out_ = 0;
  size_t bytes_out_ = 0;
};

}  // namespace cw::ledger
