#pragma once

#include "cli/operator_client.h"
#include "lab/cloud/audit.h"
#include "setup/supervisor.h"

namespace cw::cloud {

// The servers that hold guests. One more has the uplink and the firewall, and another the rest of the
// cluster.
inline constexpr std::array kGuestServers{"127.0.0.11", "127.0.0.12"};

// A cluster of real processes in the calling thread's namespace, whose chain `web` watches a Fabric in both
// directions. Every method may be called from any thread that is in that namespace.
class Site {
 public:
  // Returns once the cluster is healthy. `data_dir` must be new.
  static Result<std::unique_ptr<Site>> start(const std::filesystem::path& data_dir);

  Result<std::unique_ptr<http::Client>> open_as_tenant() const;

  // Calls an operator's endpoint until the change is made and every node that it concerns has it.
  Status change(std::string_view method, const std::string& path,
                const google::protobuf::Message* body = nullptr) const;

  Status health() const;  // As `status --check`.

  Status move_verifier() const;  // Drains the chain's, until another has it.
  Status reload_taps() const;    // Of the first server with guests.
  Status rotate_key() const;

  Result<std::vector<CriticalIncident>> critical_incidents() const;

 private:
  explicit Site(node::Settings settings) : settings_(std::move(settings)) {}

  Result<std::unique_ptr<http::Client>> open_with(const std::filesystem::path& token_file) const;
  template <typename Answer>
  Result<Answer> ask(std::string_view method, const std::string& path,
                     const google::protobuf::Message* body = nullptr) const;
  Result<std::string> verifier() const;

  const node::Settings settings_;
  std::map<std::string, std::unique_ptr<node::Supervisor>> servers_;
};

}  // namespace cw::cloud
