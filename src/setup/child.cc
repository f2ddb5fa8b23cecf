#include "setup/child.h"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "os/files.h"
#include "os/udp.h"

namespace cw::node {
namespace {

using namespace std::chrono_literals;

constexpr auto kStopLimit = 5s;
constexpr auto kSettledAfter = 5s;
constexpr auto kLongestPause = 500ms;  // A tap must be back within a second.
constexpr int kTroubleAfter = 3;

double seconds(const timeval& time) { return time.tv_sec + time.tv_usec / 1e6; }

std::string last_line(const std::filesystem::path& log) {
  const auto text = io::read_trimmed(log);
  return text ? text->substr(text->rfind('\n') + 1) : "";
}

std::string describe_end(int status, const std::filesystem::path& log) {
  if (WIFSIGNALED(status)) return fmt::format("ended by SIG{}", sigabbrev_np(WTERMSIG(status)));
  return fmt::format("exited with code {}: {}", WEXITSTATUS(status), last_line(log));
}

Result<pid_t> spawn(const std::vector<std::string>& arguments, const std::filesystem::path& log_file) {
  std::vector<char*> words;
  words.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) words.push_back(const_cast<char*>(argument.c_str()));
  words.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  // A node that can have no log, as on a read-only disk, writes to the supervisor's own output.
  const io::Descriptor log(open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (log.get() >= 0) posix_spawn_file_actions_adddup2(&files, log.get(), STDOUT_FILENO);
  if (log.get() >= 0) posix_spawn_file_actions_adddup2(&files, log.get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  // In a group of its own, so that Ctrl-C reaches only the supervisor, which then stops it.
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);

  pid_t pid = 0;
  const int error = posix_spawn(&pid, words[0], &files, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error == 0) return pid;
  return fail(Code::kIo, "cannot run {}: {}", arguments[0], std::generic_category().message(error));
}

}  // namespace

Status run_once(const std::vector<std::string>& arguments, const std::filesystem::path& log) {
  const Result<pid_t> pid = spawn(arguments, log);
  if (!pid) return pid.error();
  int status = 0;
  while (waitpid(*pid, &status, 0) < 0 && errno == EINTR) {
  }
  return status == 0 ? Status() : fail(Code::kIo, "{} {}", arguments[0], describe_end(status, log));
}

Child::Child(std::vector<std::string> arguments, std::filesystem::path log)
    : arguments_(std::move(arguments)), log_(std::move(log)), thread_([this] { keep_running(); }) {}

Child::~Child() {
  stop();
  if (!await_end(std::chrono::steady_clock::now() + kStopLimit)) {
    spdlog::warn("{} has not stopped in time; killing it", log_.stem().string());
    signal(SIGKILL);
  }
  thread_.join();
}

bool Child::await_end(std::chrono::steady_clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  return changed_.wait_until(lock, deadline, [this] { return pid_ == 0; });
}

void Child::stop(int signal) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(stopping_, true)) return;
  send(signal);
  send(SIGCONT);
  changed_.notify_all();
}

void Child::kill() {
  std::unique_lock lock(mutex_);
  wanted_ = false;
  send(SIGKILL);
  changed_.wait(lock, [this] { return pid_ == 0 || wanted_; });
}

void Child::restart() {
  const std::lock_guard lock(mutex_);
  wanted_ = true;
  changed_.notify_all();
}

void Child::signal(int number) {
  const std::lock_guard lock(mutex_);
  send(number);
}

void Child::send(int number) const {
  if (pid_ != 0) ::kill(pid_, number);
}

pid_t Child::pid() const {
  const std::lock_guard lock(mutex_);
  return pid_;
}

double Child::cpu_seconds() const {
  const std::lock_guard lock(mutex_);
  clockid_t clock = 0;
  timespec used{};
  if (pid_ != 0 && clock_getcpuclockid(pid_, &clock) == 0) clock_gettime(clock, &used);
  return past_cpu_seconds_ + used.tv_sec + used.tv_nsec / 1e9;
}

Status Child::trouble() const {
  const std::lock_guard lock(mutex_);
  return quick_failures_ < kTroubleAfter ? Status() : Error{Code::kUnavailable, last_failure_};
}

void Child::keep_running() {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, [this] { return wanted_ || stopping_; }), !stopping_) {
    const auto began = std::chrono::steady_clock::now();
    bool killed = false;
    if (const Result<pid_t> spawned = spawn(arguments_, log_)) {
      pid_ = *spawned;
      const int status = reap(lock);
      killed = WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
      if (stopping_ || !wanted_) continue;
      last_failure_ = describe_end(status, log_);
    } else {
      last_failure_ = spawned.error().message;
    }
    const bool quick = !killed && std::chrono::steady_clock::now() - began < kSettledAfter;
    quick_failures_ = quick ? quick_failures_ + 1 : 0;
    if (quick_failures_ <= 1) {
      spdlog::log(killed ? spdlog::level::info : spdlog::level::warn, "{} {}; starting it again",
                  log_.stem().string(), last_failure_);
    }
    const auto pause = std::min<std::chrono::milliseconds>(kLongestPause, 50ms * quick_failures_);
    changed_.wait_for(lock, pause, [this] { return stopping_; });
  }
}

// Waits for the program to end, without the lock, and returns its wait status.
int Child::reap(std::unique_lock<std::mutex>& lock) {
  const pid_t pid = pid_;
  lock.unlock();
  siginfo_t ended{};
  while (waitid(P_PID, pid, &ended, WEXITED | WNOWAIT) != 0 && errno == EINTR) {
  }
  lock.lock();
  int status = 0;
  rusage used{};
  wait4(pid, &status, 0, &used);
  past_cpu_seconds_ += seconds(used.ru_utime) + seconds(used.ru_stime);
  pid_ = 0;
  changed_.notify_all();
  return status;
}

}  // namespace cw::node
