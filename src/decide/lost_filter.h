#pragma once

#include "decide/forgotten.h"
#include "decide/limits.h"
#include "decide/recall.h"

namespace cw::decide {

// The packets that a hop was told to have lost, and whose names it had no room for. Each may turn up once.
class LostFilter {
 public:
  // What a checkpoint spends on it. A mistake tells an injection as more of a drop, so it takes no
  // more names than get 16 bits each.
  static constexpr size_t kSavedBytes = 32 << 10;
  static constexpr size_t kMostSaved = kSavedBytes / 2;

  // That packet has come out altered, and is left out. A link that alters all would fill the filter, which
  // would then take its further changes for lost packets.
  void note_altered(uint64_t name, Nanos now) { altered_.add(name, now, now); }

  // Takes those of `lost` that are beyond its `most` newest.
  void add_oldest(const Recall& lost, size_t most);
  // The same for a copy, which fits a checkpoint. Of too many, it has the oldest and the newest.
  LostFilter saved_with(const Recall& lost, size_t most) const;
  // So many more are added next, to such a copy. They are missing by the time that each is added with.
  void open_saved(size_t names) { filter_.open(names, saved_bits(names)); }
  void add(uint64_t name, bool has_copies, Nanos lost) {
    filter_.add(has_copies ? ~name : name, lost + kLateLimit);
  }

  // Whether a packet that has come out may be one of them.
  bool take(uint64_t name, Nanos time, Nanos now);

  void expire(Nanos time);
  void lose_names() { filter_.lose_names(); }
  void rename_altered(const std::function<uint64_t(uint64_t)>& renamed) { altered_.rename(renamed); }
  Nanos until() const { return filter_.until(); }
  size_t filter_bytes() const { return filter_.bytes(); }
  size_t bytes() const { return filter_.bytes() + returned_.bytes() + altered_.bytes(); }
  void transfer(Archive& archive) { filter_.transfer(archive); }

 private:
  static double saved_bits(size_t names);
  // Visits the name, the time and the copies of each that add_oldest() takes.
  void for_oldest(const Recall& lost, size_t most, const auto& visit) const;

  Forgotten
      filter_;  // One that was lost several times is under its name's complement, and may turn up as often.
  Recall returned_;  // It is not saved, so each may turn up once more for the next owner.
  Recall altered_;   // Nor is this, since a checkpoint names few lost packets.
};

}  // namespace cw::decide
