#pragma once

#include "node/settings.h"

// The certificates in the data folder where the cluster was set up. The nodes that share a `server` and a
// `host` share one identity.
namespace cw::node {

// Gives a new certificate to each server whose own is missing, no longer describes it, or is over an eighth
// of its life old. In a bundle, which cannot sign, it only checks that each node has one. Sync the disk
// afterward.
Status issue_certificates(const Settings& settings);

// Makes a new authority, and new certificates from it. Every earlier one is then worthless.
Status replace_authority(const Settings& settings);

// Gives the server a new key and a later enrolment than any that it has had, and says what to admit.
Result<pb::Admission> enrol_again(const Settings& settings, const std::string& server);

}  // namespace cw::node
