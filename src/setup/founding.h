#pragma once

#include "control.pb.h"
#include "setup/settings.h"

// How a cluster's first ledger nodes get their stores. Set-up and bundles carry only a seed, from which a
// node makes its store if it has none. So no copy of either can land on a live store.
namespace cw::node {

// Leaves the seed for each ledger node that it gives a replica. Sync the disk afterward.
Status sow(const DataFolder& data, const pb::ControlCommand& seed);

// For a ledger node that is starting. Uses its seed if it has one and no store, and then removes the seed.
Status found_store(const DataFolder& data, const std::string& node);

// Fails if the settings have moved a founder that still has its seed, since its bundle would found nothing.
Status check_founders(const Settings& settings);

// Call it once every group has had a leader. Later bundles then found nothing.
void forget_seeds(const DataFolder& data);

}  // namespace cw::node
