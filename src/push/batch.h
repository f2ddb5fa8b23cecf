#pragma once

#include <stop_token>

#include "push/allowance.h"
#include "push/message.h"
#include "push/receiver.h"

namespace cw::push {

// Incidents for one destination, to be delivered in order over one connection.
struct Batch {
  Receiver receiver;
  Allowance allowance;
  std::string authorities;  // PEM. Empty: the system's.
  std::string secret;
  std::vector<Json> incidents;
  std::stop_token stop;       // Ends the delivery at once.
  std::string first_address;  // The receiver's are tried in a ring from this. Empty: as its name gives them.
};

struct Receipt {
  size_t delivered = 0;      // The receiver has taken this many of the first incidents.
  std::string error;         // Why not all. Empty if the rest may follow at once.
  Nanos connecting = 0;      // How long it took to reach the receiver, if it did.
  std::string next_address;  // The one that took incidents, or else the next after the one that failed.
};

// Delivers a batch, and calls back later on the caller's thread.
using Deliver = std::function<void(Batch, std::function<void(Receipt)>)>;

}  // namespace cw::push
