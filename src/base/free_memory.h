#pragma once

namespace cw {

// The allocator keeps freed pages for some seconds. This gives them back to Linux now.
void give_back_free_memory();

}  // namespace cw
