#pragma once

#include <atomic>
#include <boost/interprocess/mapped_region.hpp>

#include "setup/data_folder.h"

namespace cw::crowd {

// What the played verifiers have seen of each chain. It is a file that all of a run's processes map, so it
// outlives any of them.
class Scoreboard {
 public:
  struct Row {
    std::atomic<uint64_t> acknowledged;  // Verdicts that the ledger has said are saved.
    std::atomic<uint64_t> lost;          // Those of them that a later claim did not find.
    std::atomic<uint64_t> assignment;    // The latest that a verifier has heard of,
    std::atomic<uint64_t> part;          // and where that verifier is played.
    std::atomic<int64_t> claimed_at;     // By lab_now(), when the latest successful claim was sent.
    std::atomic<uint64_t> needless_moves;
    std::atomic<bool> reached_a_tap;
    std::atomic<uint64_t> ports_at_tagger;  // These two are sum_of_ports() of what that tap has last heard.
    std::atomic<uint64_t> ports_at_exit;
  };

  // Makes the file if there is none. Throws if it cannot.
  Scoreboard(const node::DataFolder& data, int chains);

  Row& row(uint32_t chain) const { return reinterpret_cast<Row*>(&failed(0) + kMostParts)[chain]; }
  // How many verifiers have heard from group 0. No chain has the id 0, so it is kept in that row.
  std::atomic<uint64_t>& joined() const { return row(0).acknowledged; }
  // Whether a fault gives the controller cause to take chains from that part.
  std::atomic<bool>& failed(size_t part) const {
    return static_cast<std::atomic<bool>*>(region_.get_address())[part];
  }

 private:
  static constexpr size_t kMostParts = 256;

  boost::interprocess::mapped_region region_;
};

}  // namespace cw::crowd
