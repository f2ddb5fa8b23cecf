#pragma once

#include "lab/live/plan.h"

// Making a plan's cluster.
namespace cw::lab {

// Makes the data folder. A new cluster can start with only so many chains.
Status found_cluster(const Plan& plan);

// Adds the rest of them through a gateway, trying until `deadline`.
Status add_remaining_chains(const Plan& plan, Nanos deadline);

// Makes the certificates that one host's nodes lack.
Status certify_host(const Plan& plan, const std::string& host);

}  // namespace cw::lab
