#pragma once

#include <sys/types.h>

#include <chrono>
#include <condition_variable>
#include <csignal>
#include <filesystem>
#include <mutex>
#include <thread>
#include <vector>

#include "base/result.h"

namespace cw::node {

// Keeps one program running, with a thread that starts it, waits for it and starts it again. A program that
// keeps failing is started less and less often. Every method may be called from any thread.
class Child {
 public:
  // The program's output is appended to `log`.
  Child(std::vector<std::string> arguments, std::filesystem::path log);

  // Kills the program if stop() has not ended it within a few seconds.
  ~Child();

  // Asks the program to end for good, and does not wait.
  void stop(int signal = SIGTERM);

  // Whether it has ended by then.
  bool await_end(std::chrono::steady_clock::time_point deadline);

  void kill();
  void restart();
  void signal(int number);

  pid_t pid() const;
  double cpu_seconds() const;

  // An error once the program has failed several times in a row soon after starting.
  Status trouble() const;

 private:
  void keep_running();
  int reap(std::unique_lock<std::mutex>& lock);
  void send(int number) const;

  const std::vector<std::string> arguments_;
  const std::filesystem::path log_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  pid_t pid_ = 0;  // Not reaped while it is set, so it never names another process.
  bool wanted_ = true;
  bool stopping_ = false;
  int quick_failures_ = 0;
  std::string last_failure_;
  double past_cpu_seconds_ = 0;
  std::thread thread_;
};

// Runs a program to its end, with its output added to `log`. The error has the last line of that.
Status run_once(const std::vector<std::string>& arguments, const std::filesystem::path& log);

}  // namespace cw::node
