#pragma once

#include <sys/types.h>

#include <memory>

#include "setup/settings.h"

namespace cw::node {

// Runs each node of a cluster as a child process, and starts it again at once if it dies. No child outlives
// the supervisor, even if that is killed. Every method may be called from any thread.
class Supervisor {
 public:
  struct Options {
    std::filesystem::path program;   // Empty: io::program_to_start().
    std::vector<std::string> hosts;  // If any, only the nodes on these hosts are run.
    bool joins_taps = false;  // A server's taps share a process, and so all that is done to one of them.
  };

  // The data folder must have been through set_up().
  static Result<std::unique_ptr<Supervisor>> start(const Settings& settings, const Options& options);

  // Stops every node, and waits for it.
  virtual ~Supervisor() = default;

  // Waits until every node's /healthz says that it is ready. The error names one that is not, and why:
  // kUnavailable at the timeout, or kIo as soon as one keeps failing to start.
  virtual Status wait_ready(Nanos timeout) = 0;

  // Whether every node keeps failing to start.
  virtual bool all_failing() const = 0;

  // Runs every node anew, from the program as it now is on disk. The taps go last, once the others are ready,
  // and hand over what they can. No other call may be made meanwhile. It stops nothing unless that program
  // says that it can run them.
  virtual Status reload() = 0;

  // SIGKILL. The node has gone when this returns, and stays down until restart().
  virtual void kill(const std::string& node) = 0;
  virtual void restart(const std::string& node) = 0;

  // SIGSTOP pauses, SIGCONT resumes, and SIGKILL is a crash from which the node comes back by itself.
  virtual void signal(const std::string& node, int number) = 0;

  virtual pid_t pid(const std::string& node) const = 0;  // 0 while it is down.

  // User and kernel time of all nodes so far, including those that have died.
  virtual double cpu_seconds() const = 0;
};

}  // namespace cw::node
