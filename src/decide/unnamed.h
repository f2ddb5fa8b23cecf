#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "decide/archive.h"
#include "decide/limits.h"

namespace cw::decide {

// The packets inside a hop that a checkpoint kept only by their number. A dead link holds 3 s of traffic, and
// to save each of those would cost more than to carry it.
//
// Their names are in the hop's filter. Each exit that may be one of them pays one off, and what is left at
// their limit is missing. The earliest limit is paid first, so no honest hop has any left.
class Unnamed {
 public:
  struct Debt {
    Source source;     // Of one of them.
    uint64_t way = 0;  // Their envelopes' Rules::way.
    Nanos lo = 0;      // They entered between these times.
    Nanos hi = 0;
    uint32_t packets = 0;
    uint32_t altered = 0;  // So many extra packets have come out, each of the connection of one of them.
  };

  // Those of one checkpoint, which are due together. No two are of one class, but for what add_copies() was
  // told. So many of them may be the other halves of extra packets that count by themselves.
  void add(std::span<const Debt> debts, uint64_t spoken_for);
  // So many of the next are of the class with that key. Returns false if they must not be owed.
  bool add_copies(uint64_t key, uint32_t copies);

  // An exit that may be one of them has found no entry.
  void pay(uint64_t way);
  // Or it has taken `entry`, which may be its later copy. Then that is still inside, and is owed in its
  // place, so a filter's mistake hides no drop. In a stream the debt would move on for good, so the next copy
  // ends it.
  void pay_by_twin(uint64_t key, const Debt& entry, bool in_filter);

  // Takes out those that entered before that time.
  std::vector<Debt> take_before(Nanos time);
  // Of so many that are missing, returns how many are no deeds of their own.
  uint32_t take_spoken_for(uint32_t missing);
  void speak_for(uint32_t more) { spoken_for_ += more; }

  bool empty() const { return debts_.empty(); }
  Nanos since() const { return since_; }  // Any that is left over may stand for one that entered then.
  Nanos first_owed() const;               // kForever if none is.
  const std::vector<Debt>& debts() const { return debts_; }
  size_t bytes() const { return streams_.size() * (sizeof(*streams_.begin()) + 4 * sizeof(void*)); }

  void rename();
  void transfer(Archive& archive, int hop);

 private:
  static constexpr size_t kMostStreams = 16'384;

  // A class whose exits have taken entries, or may.
  struct Stream {
    uint32_t copies = 0;  // As in add_copies().
    uint32_t paid = 0;
  };

  bool try_to_pay(std::optional<uint64_t> way);

  std::vector<Debt> debts_;             // In the order of `hi`. Those that are paid stay until they are due.
  std::map<uint64_t, Stream> streams_;  // By key.
  uint32_t checkpoints_ = 0;            // Each may have left one more of any class.
  uint64_t spoken_for_ = 0;
  Nanos since_ = kForever;
};

}  // namespace cw::decide
