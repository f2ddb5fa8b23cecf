#pragma once

#include "captures/survey.h"

namespace cw::verify {

// Whether one capture holds a UDP datagram that looks merged, and the other its parts under other addresses
// or ports: datagrams in a row of one connection, that make up all its bytes, or its size if a snap length
// hides them. With `keeps_ids`, the first has its IP id. Nothing ties those.
// It reads the captures only if their datagrams differ in size.
Result<bool> is_cut_and_translated(const CaptureInput& merged, const Survey& of_merged,
                                   const CaptureInput& cut, const Survey& of_cut, bool keeps_ids,
                                   const packet::Digester& digester);

}  // namespace cw::verify
