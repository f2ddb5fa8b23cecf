#pragma once

#include <stop_token>

#include "base/edition.h"
#include "os/local_socket.h"
#include "tapd/tap_pump.h"

// How a tap in the kernel passes from one process to the next, with no gap in its logs.
//
// The predecessor goes on as usual until the successor has loaded its program, and says so. It then stops
// logging and holding, and names its attachments. The successor replaces the program in each, and says so
// again. The predecessor then sends its logs, what it remembers, and the rest of its ring (tapd/overlap.h).
// If either dies at any step, it is an ordinary restart.
namespace cw::node {

// The predecessor's end. All of it must be done within a minute of listen().
class Handover {
 public:
  static std::optional<Handover> listen(const std::filesystem::path& folder);

  // Returns whether a successor is ready. Meanwhile another thread must take the pump's turns.
  bool await_successor(const std::stop_token& stop);

  // It writes the cluster's `edition`, since the successor may be of the release before.
  bool finish(TapPump& pump, Edition edition) const;

 private:
  explicit Handover(io::LocalSocket listener);

  io::LocalSocket socket_;  // It listens, until it is the successor's.
  Nanos deadline_;
};

std::optional<io::LocalSocket> find_predecessor(const std::filesystem::path& folder);
void succeed(const io::LocalSocket& predecessor, TapPump& pump);

}  // namespace cw::node
