#pragma once

#include "cli/operator_client.h"
#include "lab/live/plan.h"

// Making a plan's cluster.
namespace cw::lab {

// Makes the data folder. A new cluster can start with only so many chains.
Status found_cluster(const Plan& plan);

// It asks the gateways in turn, beginning so many further on.
Result<cli::OperatorClient> open_as_operator(const Plan& plan, size_t step = 0);

// Adds the rest of them through a gateway, trying until `deadline`.
Status add_remaining_chains(const Plan& plan, Nanos deadline);

// Makes the certificates that one host's nodes lack.
Status certify_host(const Plan& plan, const std::string& host);

}  // namespace cw::lab
