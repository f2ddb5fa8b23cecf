#pragma once

namespace cw {

// The allocator gives freed pages back to Linux only after some seconds, and as a thread goes on allocating.
// This does it now.
void give_back_free_memory();

}  // namespace cw
