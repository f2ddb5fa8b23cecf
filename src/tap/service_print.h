#pragma once

#include "base/connection.h"

namespace cw::tap {

// A short hash, never 0, of what a firewall's rule would name: the protocol, and the address and port of the
// end with the lower port. If both ports are high ones, as a call's are, it is of the two addresses.
// The ledger stores these, so the hash must not change.
uint16_t service_print(const Connection& connection);

}  // namespace cw::tap
