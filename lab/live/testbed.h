#pragma once

#include <mutex>

#include "lab/live/deed_log.h"
#include "lab/live/experiment.h"
#include "lab/live/slow_core.h"
#include "os/temp_folder.h"
#include "setup/supervisor.h"

namespace cw::lab {

// One host's nodes of a plan, running as processes. The thread that starts it is in its network until it
// destroys it.
class Testbed {
 public:
  // A whole cluster on this machine. Its data goes in `data_dir`, which must be new; if that is empty,
  // in a temporary folder that goes when the testbed does. Returns once every node is ready.
  static Result<std::unique_ptr<Testbed>> start_local(const Shape& shape, const Workload& workload,
                                                      const std::filesystem::path& data_dir = {});

  // One host's part of a cluster whose data folder has been set up. It does not wait for the nodes.
  static Result<std::unique_ptr<Testbed>> start_host(Plan plan, const std::string& host);

  // Routes may be edited until an experiment takes them.
  Plan& plan() { return plan_; }
  const std::string& host() const { return host_; }
  const Network& network() const { return *network_; }

  const std::vector<node::NodeSettings>& nodes() const { return nodes_; }

  // Whichever supervisor runs this node.
  node::Supervisor& supervisor(const std::string& node);

  // If the servers run apart: puts the program in the place of that server's, and reloads it.
  Status install(const std::string& server, const std::filesystem::path& program);

  // The same with the program that it has. measure() takes no samples meanwhile.
  Status reload(const std::string& server);

  // What this host's nodes use between two of lab_now()'s times. Blocks until the second.
  Costs measure(MeasuredTime time, Experiment* experiment = nullptr);

  // Runs the plan's traffic as soon as the readers are current, and checks it. The schedule's start is
  // ignored.
  Result<Summary> run(Schedule schedule, const Experiment::Listener& listener = {}, DeedLog* deeds = nullptr,
                      const Theft& theft = {});
  const Schedule& last_schedule() const { return last_schedule_; }  // With the start that it had.

 private:
  Testbed(Plan plan, std::string host) : plan_(std::move(plan)), host_(std::move(host)) {}

  Status start_nodes();
  bool is_linked(const node::NodeSettings& node) const;
  std::filesystem::path program_of(const node::NodeSettings& node) const;
  std::filesystem::path program_of(const std::string& server) const;

  Plan plan_;
  std::string host_;
  Schedule last_schedule_;
  std::optional<io::TempFolder> temporary_;
  std::unique_ptr<Network> network_;
  std::vector<node::NodeSettings> nodes_;
  std::map<std::filesystem::path, std::unique_ptr<node::Supervisor>> supervisors_;  // By the program.
  std::mutex reloading_;
};

}  // namespace cw::lab
