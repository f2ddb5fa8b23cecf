#pragma once

#include <thread>

#include "os/local_socket.h"
#include "tapd/tap_pump.h"

// How a witness or an exit in the kernel passes from one process to the next, with no gap in its logs.
//
// The successor loads its program, and says so. The predecessor names its attachments, in which the successor
// replaces the program, and says so again. The predecessor then reads its ring to the end and sends its logs.
// If either fails at any step, it is an ordinary restart.
namespace cw::node {

// Reads the pump's ring until a successor has taken over, or a few seconds have passed.
std::jthread await_successor(const std::filesystem::path& folder, std::unique_ptr<TapPump> pump);

std::optional<io::LocalSocket> find_predecessor(const std::filesystem::path& folder);
void succeed(const io::LocalSocket& predecessor, TapPump& pump);

}  // namespace cw::node
