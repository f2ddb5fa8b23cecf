#pragma once

#include <future>
#include <thread>

#include "lab/ledger/workload.h"
#include "ledger/service.h"
#include "ledger/sink.h"
#include "net/net_runtime.h"
#include "os/temp_folder.h"

namespace cw::lab {

// A real runtime on a thread of its own.
class RuntimeThread {
 public:
  static Result<std::unique_ptr<RuntimeThread>> open(const io::Credentials& credentials);
  ~RuntimeThread() { stop(); }

  io::EventLoop& loop() { return loop_; }
  Runtime& runtime() { return *runtime_; }
  std::string address() const { return fmt::format("127.0.0.1:{}", runtime_->port()); }

  void start() {
    thread_ = std::thread([this] { loop_.run(); });
  }
  void stop();

  // Runs `work` on the thread, and waits for its value.
  template <typename Work>
  auto run(Work work) {
    std::packaged_task<decltype(work())()> task(std::move(work));
    auto value = task.get_future();
    loop_.post([&task] { task(); });
    return value.get();
  }

 private:
  io::EventLoop loop_;
  std::unique_ptr<io::NetRuntime> runtime_;
  std::thread thread_;
};

// One verdict group and a verifier's sink in one process: real hosts, mutual TLS on loopback, and a synced
// RocksDB for each replica.
class LedgerRig {
 public:
  static constexpr uint32_t kGroup = 1;

  // Returns once the group has a leader.
  static Result<std::unique_ptr<LedgerRig>> open(int replicas, const ledger::Layout& layout);
  ~LedgerRig();

  const io::Credentials& credentials() const { return credentials_; }
  const raft::Addresses& members() const { return members_; }

  // Starts a writer for each maker. They stop at stop_writers(), or each after `verdicts_each`.
  void start_writers(std::vector<VerdictMaker> makers, Nanos pause, uint64_t verdicts_each = UINT64_MAX);
  Status wait_for_writers();
  Status stop_writers();
  uint64_t verdicts_saved();

  // A writer's maker may be used once it has finished.
  const std::deque<VerdictWriter>& writers() const { return writers_; }

  // Reads back every verdict of the finished writers from the leader, and compares it with what was made.
  Status check_all();

  // The size of the files that RocksDB makes of one replica's verdicts, indexes and heads, without the Raft
  // log.
  Result<uint64_t> bytes_on_disk();

 private:
  struct Replica {
    std::unique_ptr<RuntimeThread> thread;
    std::unique_ptr<raft::Store> store;
    std::unique_ptr<raft::Host> host;
    std::unique_ptr<ledger::Service> service;

    const ledger::Machine& machine() const { return dynamic_cast<ledger::Machine&>(*host->machine(kGroup)); }
  };

  Status make_credentials();
  Status start_replica(Replica& replica, const ledger::Layout& layout);
  Result<Replica*> wait_for_leader();

  io::TempFolder folder_;
  io::Credentials credentials_;
  raft::Addresses members_;
  std::deque<Replica> replicas_;
  std::unique_ptr<RuntimeThread> verifier_;
  std::unique_ptr<raft::GroupClient> client_;
  std::unique_ptr<ledger::Sink> sink_;
  std::deque<VerdictWriter> writers_;
  std::atomic<bool> stopping_ = false;
};

}  // namespace cw::lab
