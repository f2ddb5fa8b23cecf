#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <thread>

#include "base/runtime.h"
#include "os/pacer.h"
#include "tapd/handover.h"
#include "tapd/next_hops.h"
#include "tapd/tap_pump.h"

namespace cw::node {

struct TapServerOptions {
  tap::Role role = tap::Role::kExit;
  std::string node;                  // As the chains' settings name this tap.
  std::string packet_listen;         // "host:port", for VXLAN from the hop before. Port 0 picks a free one.
  std::string return_listen;         // Witness only: for VXLAN back from functions. Unused with `linked`.
  LinkedFunction* linked = nullptr;  // Witness only. Must outlive the server.
  size_t log_bytes = tap::kDefaultLogBytes;
  size_t ring_bytes = kernel::WatcherOptions().ring_bytes;
  Nanos tick = 0;                // How long packets gather on a busy tap. 0 suits it to the load.
  std::filesystem::path folder;  // Where it meets the node's last process, and its next. May be empty.
  bool adds_clsact = false;      // As in kernel::Hooks::Owner.
  bool awaits_recall = false;    // As in kernel::Bindings.
};

struct TapServerStats {
  tap::TapStats tap;
  PumpStats pump;
  uint64_t pulls = 0;
  uint64_t feed_bytes = 0;   // In answers to pulls: an exit's sightings,
  uint64_t other_bytes = 0;  // and all else, with the pulls themselves.
};

// A live tagger, witness or exit. One thread owns the sockets, the ring and the logs, and forwards whatever
// happens to the rest of the cluster. The runtime's thread hands it pulls, and does their encoding.
//
// Call it on the runtime's thread. A runtime has one tap at most, and must stop before the tap goes.
class TapServer {
 public:
  static Result<std::unique_ptr<TapServer>> open(Runtime& runtime, const TapServerOptions& options);
  ~TapServer();

  bool forwards(const pb::Chain& settings) const;  // Whether they make it an inline tap.

  // These return at once, and take effect in order. A chain that gives this node no place is ignored.
  // A chain that it forwards keeps its old settings while a new name in these is first looked up.
  void set_chain(const pb::Chain& settings);
  void remove_chain(ChainId id);

  // Runs `task` once the names that its chains now send to have each been looked up, or have failed to be.
  void after_look_ups(Runtime::Task task) { next_hops_.when_answered(std::move(task)); }
  std::map<ChainId, std::string> stranded() const { return next_hops_.stranded(); }

  // Call once its cached chains are set. If the node's last process waits, this takes its points and logs.
  // Then it runs `task`.
  void take_over(const Runtime::Task& task);

  // Closes its ports, and keeps its points and logs for the node's next process, as in Service::step_down().
  // No chain may be set after it. Returns no thread if there is nothing to hand over.
  std::jthread step_down(const std::function<void()>& on_end);

  // From its start until it has taken over, and once it can no longer answer for its logs. It then has no
  // stats, and pulls get tap::being_reloaded().
  bool is_in_handover() const { return is_in_handover_; }

  // Watches the chain for that long, and replies with a TapSurvey.
  void survey(const pb::Chain& settings, Nanos length, const Runtime::Reply& reply);

  // As kernel::Bindings' recall() and of_names(). Both come after the chains that have been set.
  void recall(const pb::SavedBindings& kept);
  pb::SavedBindings bindings();

  TapServerStats stats();
  const io::Endpoint& packet_endpoint() const { return endpoints_.front(); }
  const io::Endpoint& return_endpoint() const { return endpoints_.back(); }

 private:
  using Job = std::function<void(TapPump&)>;

  TapServer(Runtime& runtime, const TapServerOptions& options, std::vector<io::UdpSocket> sockets,
            std::unique_ptr<kernel::Watcher> watcher, io::Descriptor wake, io::Descriptor alarm);

  void serve_pull(const tap::Pull& pull, size_t request_bytes, const Runtime::Reply& reply, Nanos deadline);
  void after_handover(const Runtime::Task& task);
  void hand_over(Handover handover, Edition edition, const std::stop_token& stop);
  void tell_port_states(ChainId id, const std::function<void(Result<pb::PortStates>)>& answer,
                        Nanos deadline);
  std::vector<std::string> addresses_in(const pb::Chain& settings) const;
  void apply(const pb::Chain& settings);
  void post(Job job);
  bool run_while_asleep(const Job& job);
  void post_and_wait(const Job& job);
  void run_and_wait(const Job& job);
  bool run_unless_in_handover(const Job& job);

  void set_alarm(Nanos time);
  void stop();
  void list_fds();
  void forward();
  void run_next_job();

  Runtime& runtime_;
  const tap::Role role_;
  const std::string node_;
  const std::filesystem::path folder_;
  std::optional<io::LocalSocket> predecessor_;
  std::vector<io::Endpoint> endpoints_;
  NextHops next_hops_;
  std::map<ChainId, pb::Chain> awaiting_names_;
  std::vector<ChainId> gone_;  // Removed, but not yet posted.
  std::list<kernel::Survey> surveys_;
  TapServerStats served_;
  bool has_stepped_down_ = false;

  std::atomic<bool> is_in_handover_ = false;
  std::mutex handover_mutex_;  // So that none begins while the runtime waits for a job.

  // The data thread lets go of these only while it sleeps for want of packets.
  std::mutex pump_mutex_;
  std::unique_ptr<TapPump> pump_;
  Nanos asleep_until_ = kForever;  // By its own timeout.
  io::Descriptor alarm_;  // Ends its long sleeps. A pull puts that off, and so spares it the wake-up.
  Nanos alarm_at_ = kForever;

  // The data thread's alone.
  std::vector<int> fds_;
  io::Pacer pacer_;
  bool stopping_ = false;

  io::Descriptor wake_;  // Can be read while there are jobs.
  std::mutex mutex_;
  std::deque<Job> jobs_;
  std::atomic<bool> has_jobs_ = false;
  std::thread thread_;
};

}  // namespace cw::node
