#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "kernel/reader.h"
#include "tap/pull.h"
#include "tap/shedder.h"

namespace cw::node {

// The chains that any of a process's taps has no time for. Word by way of a verifier would take seconds on a
// server that is overloaded. Any thread may use it.
class ShedBoard {
 public:
  static constexpr Nanos kLasts = 2 * tap::Shedder::kLookEvery;

  using Rates = std::map<ChainId, double>;  // Packets a second, at the tap that posted each.

  static ShedBoard& of_this_process();

  void post(const Rates& chains, Nanos now);
  Rates read(Nanos now);
  uint64_t additions() const { return additions_; }

 private:
  struct Post {
    double rate;
    Nanos until;
  };

  std::mutex mutex_;
  std::map<ChainId, Post> posts_;
  std::atomic<uint64_t> additions_ = 0;
};

// Has a tap's kernel programs only count the packets of the chains that it has no time for. They pass
// untouched, and become lapses like those that a full ring misses.
//
// Such a lapse excuses the links beside it, so a tap that has time never sheds, whatever another tap does. It
// joins in another's cut only if the two are short of the same cores and have the same flood. A verifier's
// order begins nothing.
class KernelShedding {
 public:
  // As a kernel::Watcher's.
  struct Programs {
    std::function<std::vector<kernel::Reader::Traffic>()> take_traffic;
    std::function<void(ChainId, bool shed, Nanos counted_until)> set_shed;
  };

  // One reading of the ring. Its times may be left 0 unless it goes on with a backlog.
  struct Drain {
    bool has_caught_up = true;
    Nanos ran = 0;
    Nanos waited = 0;  // For a core.
  };

  explicit KernelShedding(Programs programs, ShedBoard& board = ShedBoard::of_this_process())
      : programs_(std::move(programs)), board_(board) {}

  void set_chain(const pb::Chain& settings) { chains_[settings.id()].tenant = settings.tenant(); }
  void remove_chain(ChainId id) { chains_.erase(id); }

  void hear(const tap::Pull& pull, Nanos now);

  // Call it after each drain. For each chain that it sheds by itself, `sink` gets a kOverloaded lapse.
  void look(const Drain& drain, kernel::Sink& sink, Nanos now);

 private:
  struct Chain {
    std::string tenant;
    Nanos ordered_until = kLongAgo;
    Nanos posted_since = kForever;  // While the board has it.
    Nanos lacked_time_at = kLongAgo;
    bool has_joined = false;  // The cut that the board has.
    bool follows = false;     // Another tap's shedding.
  };

  void note_work(const Drain& drain, Nanos now);
  bool lacks_cores(Nanos now);
  void apply(ChainId id, const ShedBoard::Rates& posted, Nanos now);

  Programs programs_;
  std::map<ChainId, Chain> chains_;
  // A cut leaves a quarter of the time to the server's verifier. A flood fills a ring in a fifth of a second.
  tap::Shedder shedder_{0.75, 3};
  ShedBoard& board_;
  uint64_t additions_ = 0;  // The board's, when it was last obeyed.
  // Since the shedder last looked. Whatever waits then has waited for the tap's nap, and that is no lag.
  bool has_caught_up_ = true;
  // Shares of the recent time.
  double running_ = 0;
  double waiting_ = 0;
  Nanos noted_at_ = kLongAgo;
};

}  // namespace cw::node
