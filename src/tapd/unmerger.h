#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "os/udp.h"
#include "tap/cutter.h"

namespace cw::node {

// With its default offloads, a kernel VXLAN device on a virtual link sends many TCP segments as one frame,
// for a network card to cut. A socket gets that frame whole, and is not told the segments' size. This cuts it
// as the card would. It touches only frames whose checksum was left to the card too.
//
// Such a frame may be one whole segment, which must stay as it is. So it is cut only if its sender's MTU
// shows that it is merged, or if a link of its chain would lose it.
//
// What a function has merged is cut into the TCP segments or UDP datagrams that went in. Each of those
// answers for one piece, so no frame can be made into more packets than its chain has sent.
class Unmerger {
 public:
  // Of each chain's packets.
  static constexpr size_t kMostNoted = 16'384;
  static constexpr Nanos kMemory = 4 * kSecond;

  // Gives the longest datagram that all the links of that VNI's chain take.
  using Longest = std::function<size_t(uint32_t vni, Nanos now)>;
  explicit Unmerger(Longest longest = {}) : longest_(std::move(longest)) {}

  // Remembers a packet of a known chain on its way to a function.
  void note(const tap::Arrival& arrival);

  // Learns the sender's MTU if the datagram is longer than its interface carries. Call it before cut().
  void note_link(const io::Datagram& datagram);

  // Replaces each merged frame by its segments, which last until the next call.
  void cut(std::vector<tap::Arrival>& arrivals);

 private:
  struct Noted {
    uint64_t mark = 0;  // What a NAT leaves as it is: TCP's numbers, or the start of UDP's data.
    Nanos time = 0;
    uint32_t size = 0;
    uint16_t id = 0;
    bool is_tcp = false;
  };

  using Entry =
      std::tuple<bool, uint64_t, uint32_t, uint64_t>;  // As in Noted, with the size, and its number.

  // Few frames are merged, so the index is brought up to date only for those.
  struct Chain {
    void forget_before(Nanos time);
    void index_the_rest();
    Entry entry_of(uint64_t number) const;
    std::optional<Entry> newest(bool is_tcp, uint64_t mark, uint32_t size) const;

    std::deque<Noted> noted;
    uint64_t first = 0;
    uint64_t indexed_end = 0;
    std::set<Entry> index;
  };

  struct Cut {
    size_t size = 0;  // 0 if it is not merged.
    bool one_id = false;
  };

  struct Habit {
    size_t key = 0;
    bool offloads = false;
  };

  void note_mtu(uint32_t vni, const packet::Parsed& packet, size_t mtu);
  bool was_left_to_offload(uint32_t vni, const packet::Parsed& packet);
  Cut find_cut(const tap::Arrival& arrival);
  static std::optional<Cut> as_noted(Chain& chain, const packet::Parsed& merged, bool may_be_sound);
  static std::optional<Cut> take_parts(Chain& chain, const packet::Parsed& merged, uint32_t size);

  Longest longest_;
  boost::unordered_flat_map<uint32_t, std::unique_ptr<Chain>> chains_;  // By VNI.
  std::vector<Habit> habits_{4093};
  std::vector<std::pair<size_t, size_t>> mtus_{4093};  // Of recent senders.
  boost::unordered_flat_map<int, size_t> link_mtus_;
  Nanos links_read_ = kLongAgo;
  Nanos swept_ = kLongAgo;
  std::vector<tap::Arrival> result_;
  tap::Cutter cutter_;
};

}  // namespace cw::node
