#pragma once

#include "setup/settings.h"

// The certificates in the data folder where the cluster was set up. The nodes that share a `server` and a
// `host` share one identity.
namespace cw::node {

enum class Reissue : uint8_t {
  kStale,      // Those that are missing, no longer describe their server, or are over an eighth of their life
               // old.
  kLedgers,    // Also those of ledger nodes, with a new enrolment. See control::Trust::standing.
  kAuthority,  // All, from a new authority.
};

// Gives servers new certificates. In a bundle, which cannot sign, it only checks that each node has one. Sync
// the disk afterward.
Status issue_certificates(const Settings& settings, Reissue reissue);

// Makes a new authority, and new certificates from it. Every earlier one is then worthless.
Status replace_authority(const Settings& settings);

// Gives the server a new key and a later enrolment than any that it has had, and says what to admit.
Result<pb::Admission> enrol_again(const Settings& settings, const std::string& server);

}  // namespace cw::node
