#pragma once

#include "lab/live/testbed.h"

namespace cw::upgrade {

// Follows the runbook on a testbed whose servers run apart, with the steps spread over this time. Each server
// takes the next release (base/rehearsal.h), in an order that the seed gives. One goes back and forward
// again, and the upgrade is finished. Meanwhile a verdict group's leader is killed, and then group 0's.
//
// It also tries what must be refused: to finish early, and to go back afterwards. It fails if either works.
Status roll_out(lab::Testbed& testbed, lab::MeasuredTime time);

}  // namespace cw::upgrade
