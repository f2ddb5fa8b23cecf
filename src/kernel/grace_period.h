#pragma once

namespace cw::kernel {

// Returns once every kernel program that was running at the call has ended, however long its CPU stands
// still. That usually takes some milliseconds. False if Linux has no memory or descriptor for it.
bool await_running_programs();

}  // namespace cw::kernel
