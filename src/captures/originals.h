#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <span>

#include "captures/excuses.h"
#include "captures/uncovered.h"
#include "permit/kept_vlans.h"

namespace cw::verify {

// Gives a capture's frames in order, with their identities and on a clock that never falls, then nothing.
using FrameSource = std::function<std::optional<Dissected>()>;

// A packet as the first capture that has it holds it.
struct Original {
  // What one point has seen of it in pieces.
  struct Cover {
    size_t point = 0;
    std::vector<std::pair<uint32_t, uint32_t>> ranges;  // From and to; they do not overlap.
    uint32_t size = 0;                                  // Their total.
    uint32_t fragment_id = 0;
    bool altered = false;
    bool doubtful = false;
    Health health = Health::kHealthy;
    Nanos last_clock = 0;
    bool as_frames = false;  // It enters the function after that point in the frames that held it.
    bool changed = false;    // By the function before that point, as it is allowed to.

    // The part of it that was passed on as a packet of its own, because the rest did not come in time.
    struct Told {
      Digest digest = 0;
      uint32_t size = 0;
    };
    bool settled = false;  // The point has stopped waiting for the rest.
    bool lossy = false;    // Its capture may have missed that.
    std::optional<Told> told;

    bool overlaps(uint32_t from, uint32_t to) const {
      return std::ranges::any_of(ranges,
                                 [&](const auto& range) { return range.first < to && from < range.second; });
    }
    void add_harm(const Cover& other) {
      altered |= other.altered;
      doubtful |= other.doubtful;
      health = std::max(health, other.health);
    }
  };

  Dissected packet;
  Nanos time = 0;       // On the reference's clock.
  uint64_t number = 0;  // In the reference, from 1; or that of a packet near it.
  size_t point = 0;     // Where it was first seen; 0 for the reference.
  uint32_t taken = 0;   // A bit for each point that has seen it.
  std::vector<Cover> covers;
  uint64_t serial = 0;  // Counts all, in the order added.

  // A packet that a function was allowed to change goes on as a new Original, with the old one's identity.
  bool of_reference = point == 0;        // It is one of the reference's packets, or has succeeded one.
  std::vector<packet::Digested> merged;  // Others that it stands for too.

  // If it is a TCP segment that only joins them: itself and those, in the order of their bytes.
  struct Member {
    packet::Digested identity;
    uint32_t size = 0;
    bool of_reference = false;
  };
  std::vector<Member> members;

  // Such a function is given frames, and not the packets that they were recut from. Each such frame is an
  // Original too, which only that function's ties know of.
  struct Part {
    std::shared_ptr<Original> of;
    uint32_t from = 0;
    uint32_t to = 0;
    uint32_t size = 0;  // Of all that packet's.
  };
  std::vector<Part> parts;
  size_t cut_at = 0;  // A point that has tied a piece of it, which goes on as an Original of its own.

  // As later points had it, for the other ends of their links; and what differed, until it is passed on.
  std::vector<std::pair<size_t, Uncovered>> uncovered;
  std::vector<LinkChange> changes;
  // As the ends of links had it, where that is otherwise.
  struct Arrival {
    size_t point = 0;
    uint64_t trailer = 0;
    packet::KeptVlans::Place place;
  };
  std::vector<Arrival> arrivals;

  bool awaited_at(size_t later) const { return point < later && (taken >> later & 1) == 0; }
  bool is_cut_before(size_t later) const { return cut_at != 0 && cut_at < later; }
  bool may_be_divided() const { return !members.empty() && covers.empty(); }
  Cover* cover_at(size_t at) {
    const auto found = std::ranges::find(covers, at, &Cover::point);
    return found == covers.end() ? nullptr : &*found;
  }
};

// A digest for what is left over of a packet, or differs. No original has it but by chance, since `seed` is
// keyed.
inline Digest other_than(Digest seed, uint64_t which) { return hash_of(seed, which) & kDigestMask; }

// The packets that some capture has yet to show: the reference's, read as far as needed, and those that first
// appeared further on. Pointers to them last until the next call of forget() or forget_now().
class Originals {
 public:
  static constexpr size_t kMaxBytes = 256 << 20;

  using Keys = boost::container::small_vector<uint64_t, 4>;

  // Points are numbered from 1 to `points`. `compared` is how many bytes of a packet every capture holds.
  Originals(FrameSource reference, size_t points, size_t compared, const packet::Digester& digester);

  // `listen` hears of each of the reference's packets as it is read.
  void on_read(std::function<void(const Original&)> listen) { listeners_.push_back(std::move(listen)); }

  // Reads the reference through this packet. False if it ends before, or kMaxBytes are held.
  bool read_through(uint64_t number);
  uint64_t read() const { return read_; }
  Nanos read_time() const { return read_time_; }
  bool ended() const { return ended_; }

  bool full() const { return bytes_ >= kMaxBytes; }
  bool crowded() const { return bytes_ >= kMaxBytes / 2; }

  // Set by a point that could not match a frame which needs it, because this was full.
  bool overrun = false;

  LinkHabits link_habits;
  Excuses excuses;

  void add(Original original);

  // A function has changed it as it is allowed to, at this point. Later ones must not see it as it was.
  void succeed(Original& original, size_t point);
  bool was_succeeded(const Dissected& frame) const { return succeeded_.contains(key_of(frame)); }

  // Those that may be the same packet, by rising time.
  std::span<Original* const> like(const Dissected& frame) const { return find(key_of(frame)); }

  // Those from this serial on. Hold one to keep it from being freed.
  std::span<const std::shared_ptr<Original>> since(uint64_t serial) const;

  // From now on, each can also be found by the keys that `keys_of` gives it.
  using KeysOf = Keys (*)(const Dissected&);
  void index_by(KeysOf keys_of);
  std::span<Original* const> find(uint64_t key) const;

  // The point needs none from before this time, or none at all if it is kForever.
  void forget(size_t point, Nanos before);  // In time.
  void forget_now(size_t point, Nanos before);

 private:
  uint64_t key_of(const Dissected& frame) const;
  void index(Original& original);
  void index_again();
  void sweep();

  FrameSource reference_;
  size_t compared_;
  const packet::Digester& digester_;
  std::vector<std::function<void(const Original&)>> listeners_;
  std::vector<KeysOf> more_keys_;

  std::vector<std::shared_ptr<Original>> all_;
  uint64_t added_ = 0;
  boost::unordered_flat_map<uint64_t, boost::container::small_vector<Original*, 1>> by_key_;
  std::vector<Nanos> needed_from_;                        // By point.
  boost::unordered_flat_map<uint64_t, Nanos> succeeded_;  // Their times, by key.
  size_t kept_succeeded_ = 0;
  size_t bytes_ = 0;
  size_t kept_bytes_ = 0;  // By the last sweep.
  size_t calls_until_sweep_ = 0;
  uint64_t read_ = 0;
  Nanos read_time_ = kLongAgo;
  bool ended_ = false;
};

}  // namespace cw::verify
