#pragma once

#include "control/agent.h"
#include "net/authority.h"
#include "net/net_runtime.h"
#include "setup/data_folder.h"

namespace cw::node {

// Keeps one node's certificate young. Once an eighth of its life has passed, it makes a new key, has a ledger
// node certify it, saves both and takes them into use. It must last until the runtime has stopped.
//
// It never overwrites what the operator has put in the data folder meanwhile. A new certificate is taken into
// use, and renewed in its turn. A new authority, server or host must wait for a restart.
class Renewer {
 public:
  Renewer(io::NetRuntime& runtime, const control::Agent& agent, const DataFolder& data,
          const std::string& node);

 private:
  void check();
  bool is_due() const;
  void renew();
  Status check_unreplaced(const pb::Identity& own) const;
  void save(const Result<pb::Renewal>& renewal, const std::string& private_key);
  void finish(const Status& outcome);

  io::NetRuntime& runtime_;
  const control::Agent& agent_;
  const std::filesystem::path file_;
  const std::filesystem::path authority_file_;
  const Result<std::string> authority_;  // As it was at the start.
};

// A ledger node's copy of the authority.
Result<io::Authority> load_signer(const DataFolder& data, const std::string& node);

// On a ledger node: signs the renewals and the gateways' standings that its gate lets by.
void serve_renewals(Runtime& runtime, const io::Authority& authority);

}  // namespace cw::node
