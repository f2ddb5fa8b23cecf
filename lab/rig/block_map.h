#pragma once

#include <map>
#include <set>

#include "lab/check/findings.h"
#include "lab/rig/history.h"

namespace cw::lab {

// Finds each packet's block by its time and connection, and checks that the blocks are in order and leave no
// packet out. A block is known by its verdict's place in the list.
class BlockMap {
 public:
  static constexpr size_t kNoBlock = SIZE_MAX;

  BlockMap(const History& history, const std::vector<Verdict>& verdicts, std::vector<std::string>& wrong);

  size_t block_of(size_t packet) const { return block_of_[packet]; }
  const std::vector<size_t>& packets_of(size_t block) const { return packets_[block]; }
  const std::vector<Nanos>& left_chain() const { return left_chain_; }  // When each block's last packet did.

  // Whether an open-ended record stands for this time.
  bool written_off(Nanos time) const;

  // Whether the block was in the chain within `reach` of the act.
  bool near(const History::Act& act, size_t block, Nanos reach) const;

 private:
  void index_flows();
  std::pair<Nanos, Nanos> span_of(size_t record) const;
  std::set<Connection> connections_that_fit(const Verdict& verdict) const;
  std::optional<Connection> connection_of(const Verdict& verdict) const;
  size_t find(const std::vector<size_t>& blocks, Nanos time) const;
  size_t find_own(const History::Packet& packet) const;
  std::string nearest_record(Nanos time) const;
  void deal_packets();

  const History& history_;
  const std::vector<Verdict>& verdicts_;
  std::vector<std::string>& wrong_;
  std::vector<size_t> block_of_;
  std::vector<std::vector<size_t>> packets_;
  std::vector<Nanos> left_chain_;
  std::map<Connection, std::vector<size_t>> own_;
  std::multimap<Tag, Connection> tags_;
  std::vector<size_t> pooled_;
  std::vector<size_t> open_ended_;
  std::vector<std::pair<Nanos, Nanos>> written_off_;  // The time that each of those stands for.
};

}  // namespace cw::lab
