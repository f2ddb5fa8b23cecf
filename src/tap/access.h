#pragma once

#include "base/connection.h"

namespace cw::tap {

// A connection as a security group sees it: a client's use of one service. The service is a protocol, and the
// address and port that the packet is for. An answer's are those that it is from, if its ports show that.
struct Access {
  using Address = decltype(Connection::src);

  static Access of(const Connection& connection);

  uint32_t print() const;  // A hash of both.

  uint64_t service = 0;  // A hash.
  Address client{};
};

}  // namespace cw::tap
