#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/prefetch.h"
#include "tap/marked_queue.h"
#include "tap/packed_packets.h"
#include "tap/pull.h"
#include "tap/routed_headers.h"

namespace cw::tap {

enum class Role : uint8_t { kTagger, kWitness, kExit };

constexpr Nanos floor_to(Nanos time, Nanos unit) {
  const Nanos rest = time % unit;
  return time - rest - (rest < 0 ? unit : 0);
}
constexpr Nanos ceil_to(Nanos time, Nanos unit) { return floor_to(time + unit - 1, unit); }

class Logs;

// One chain's packets at one point, in numbered runs. Logs::begin makes one.
//
// A run has a summary, which is what a pull brings, and details, which a question brings. Under the
// memory budget the details go first.
class alignas(kCacheLine) Log {
 public:
  Log(Logs& owner, LogKey key, LogStart start);
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;

  // Adds a packet to the open run, after closing that run if it is full or kMaxRunTime old. The time
  // is cut to whole microseconds, and raised to the last packet's if it is lower.
  void add(const Sighting& sighting, const Connection& connection) {
    const Nanos time = count(sighting);
    open_packets_.add({sighting.digest, time, sighting.tag, sighting.health, sighting.envelope}, connection);
  }
  void add(const packet::Digested& packet, Nanos time) { open_packets_.add(packet, count(packet.at(time))); }

  // Counts a frame that passed unlogged, as the chain allows. The next run tells of it.
  void add_link_talk() { ++link_talk_; }

  // Fetch what add() will touch: first the one, and a little later the other.
  void prefetch_state() const { prefetch<3 * kCacheLine>(this); }
  void prefetch_end() const { open_packets_.prefetch_end(); }

  // Witness: lists the packet just added as absent.
  void mark_absent(const Sighting& sighting);

  // Witness: lists the packet just added in Run::unentered.
  void mark_unentered(Digest packet) {
    if (open_.unentered.empty() || open_.unentered.back() != packet) open_.unentered.push_back(packet);
  }

  // Witness: the packet just added has this tie.
  void tie(const Edit& edit) { open_.ties.add(open_.count - 1, edit); }

  // Its packet must be added later, and takes it into its run.
  void add_alias(const Alias& alias) { aliases_.emplace(alias.packet, alias); }
  bool has_alias(Digest packet) const { return aliases_.contains(packet); }  // In no closed run.
  void add_routed(const RoutedHeader& header, Nanos time);
  void add_header(const Header& header) { headers_.push_back(header); }
  bool add_marked(Marked frame, bool is_logged);  // As in MarkedQueue.

  // Closes the open run, if there is one. A pull does this too.
  void close();

  // Tagger: adds a whole run, in place of add() and close().
  void append(Run run, const PackedPackets& packets);

  // An empty log becomes another, from that run on.
  void continue_from(const LogStart& start);

  // Adds a run exactly as another log of this role gave it out, with whatever is left of its details.
  void restore(const Run& run, const PackedPackets& packets, Sum digests);

  uint64_t open_run() const { return first_run_ + runs_.size(); }  // The number of the open or next run.
  uint32_t open_count() const { return open_.count; }

  // For a writer that holds packets back from the log. A pull calls `settle` with its own `through`
  // before it closes the run, and gets a time before every packet still held back, or kForever if there
  // is none. It is called only after add() or touch(), and then by every pull until it says kForever.
  using Settle = std::function<Nanos(Nanos through)>;
  void on_pull(Settle settle) { settle_ = std::move(settle); }
  void touch();

  // Logs all that is held back. Nothing more may be added.
  void finish();

  // No packet is missing between the end of the log that had this key before, and this one.
  void set_seamless(const Log* before = nullptr) {
    seamless_ = true;
    if (before != nullptr) quiet_since_ = std::min(quiet_since_, before->quiet_since(before->open_run()));
  }
  bool is_seamless() const { return seamless_; }

  void set_instances_version(uint32_t version);  // If it is news, readers get a LogStart again.

  // The rest is for readers.

  LogKey key() const { return key_; }
  LogId id() const { return start_.log; }
  uint32_t settings_version() const { return start_.settings_version; }
  uint32_t instances_version() const { return start_.instances_version; }
  uint64_t oldest_run() const { return first_run_; }

  // The session that last pulled it; 0 if none has.
  uint64_t reader() const { return reader_; }
  void set_reader(uint64_t session) { reader_ = session; }

  // Settles the log and closes its run. Returns what `settle` does, or kForever.
  Nanos seal(Nanos through);

  // These need oldest_run() <= run, and run < open_run() (or equal, for start_at).
  LogStart start_at(uint64_t run) const;
  Nanos quiet_since(
      uint64_t run) const {  // The earliest LogStart::since that would be true. Also for open_run().
    return run == first_run_ ? quiet_since_ : stored(run - 1).last_packet;
  }
  Run read(uint64_t run) const;
  Run read_live(uint64_t run) const;  // With a tagger's Run::contents.
  Tally tally(uint64_t run, Tallying wanted) const {
    return Tally::of(summary(run), stored(run).packets, wanted);
  }
  Nanos first_time(uint64_t run) const { return stored(run).first; }

  Evidence answer(const Question& question) const;
  std::vector<Detail> open_details() const { return open_packets_.details(); }
  void release(uint64_t before_run);

  size_t detail_bytes() const { return detail_bytes_; }
  size_t summary_bytes() const { return summary_bytes_; }
  void evict_details();  // Of the oldest run that has them. Needs detail_bytes() > 0.
  void evict_run();      // The oldest. Needs summary_bytes() > 0.

 private:
  struct Stored {
    Nanos first = 0;  // Exact, where the summary's may be rounded.
    Nanos last = 0;
    Nanos last_packet = 0;  // Of this run or an earlier one.
    Sum sum = 0;
    uint64_t blocks = 0;  // Closed by its end.
    std::string summary;  // A host's shares follow the run.
    PackedPackets packets;

    size_t summary_bytes() const { return sizeof(Stored) + summary.size(); }
  };

  // Returns the time to log.
  Nanos count(const Sighting& sighting) {
    const Nanos time = std::max(floor_to(sighting.time, kMicrosecond), last_time_);
    if (open_.count % kMaxRunPackets == 0 || time - open_.first > kMaxRunTime ||
        open_.ties.size() > kMaxListed / 4) [[unlikely]]
      begin_run(time);
    ++open_.count;
    open_.last = last_time_ = time;
    open_.sum += sighting.digest;
    if (sighting.health != Health::kHealthy) [[unlikely]] {
      ++open_.unhealthy;
      open_.unhealthy_sum += static_cast<uint32_t>(sighting.digest);
    }
    return time;
  }

  const Stored& stored(uint64_t run) const { return runs_[run - first_run_]; }
  Run summary(uint64_t run) const;
  static std::vector<Sum> shares(const Stored& run);
  void begin_run(Nanos time);
  void close_marks(Nanos through);
  void round_times(Run& run) const;
  void close_with(const PackedPackets& packets);
  void summarize(const PackedPackets& packets);
  void take_aliases(const PackedPackets& packets);
  void store(const Run& run, Nanos first, Nanos last, const PackedPackets& packets, Sum digests);
  void drop_details(Stored& run);

  // What add() touches comes first.
  PackedPackets open_packets_;
  Nanos last_time_ = kLongAgo;
  Run open_;

  Logs& owner_;
  LogKey key_;
  LogStart start_;  // Its `since` and `blocks` are those of `first_run_`.
  Nanos quiet_since_ = start_.since;
  Settle settle_;
  uint64_t reader_ = 0;
  uint32_t link_talk_ = 0;
  bool seamless_ = false;
  std::multimap<Digest, Alias> aliases_;   // Of packets that are in no closed run yet.
  std::vector<Header> headers_;            // For the next run that closes.
  std::unique_ptr<RoutedHeaders> routed_;  // Most logs never need these.
  std::unique_ptr<MarkedQueue> marked_;

  std::deque<Stored> runs_;
  uint64_t first_run_ = 0;
  uint64_t first_detailed_ = 0;  // Never below `first_run_`.
  size_t detail_bytes_ = 0;
  size_t summary_bytes_ = 0;
};

}  // namespace cw::tap
