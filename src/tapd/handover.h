#pragma once

#include <thread>

#include "base/edition.h"
#include "os/local_socket.h"
#include "tapd/tap_pump.h"

// How a tap in the kernel passes from one process to the next, with no gap in its logs.
//
// The successor loads its program, and says so. The predecessor stops logging and holding, and names its
// attachments. The successor replaces the program in each, and says so again. The predecessor then sends its
// logs, what it remembers, and the rest of its ring (tapd/overlap.h). If either fails at any step, it is an
// ordinary restart.
namespace cw::node {

// Reads the pump's ring until a successor has taken over, or a minute has passed.
// It writes the cluster's `edition`, since the successor may be of the release before.
std::jthread await_successor(const std::filesystem::path& folder, std::unique_ptr<TapPump> pump,
                             Edition edition);

std::optional<io::LocalSocket> find_predecessor(const std::filesystem::path& folder);
void succeed(const io::LocalSocket& predecessor, TapPump& pump);

}  // namespace cw::node
