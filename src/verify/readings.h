#pragma once

#include "verify/copies.h"

// The gate on sureness. A finding is sure only if its packet has no copies and no tap had trouble near it.
// Otherwise its halves may belong to other packets, so these list every deed that leaves such a half.
namespace cw::verify {

void add_readings(Ruling& finding, const Evidence& evidence, const Copies& copies, const Missing& missing);
void add_readings(Ruling& finding, const Evidence& evidence, const Copies& copies, uint8_t hop,
                  const Extra& extra);

}  // namespace cw::verify
