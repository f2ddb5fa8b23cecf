#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "verify/told_before.h"

namespace cw::verify {

// The notes on every block and stray record that awaits its verdict. Most blocks have none.
class Notebook {
 public:
  // The extra packets of one run that belong to no block.
  struct Strays {
    uint64_t serial;
    uint8_t point;
    RunId run;
    Nanos run_last;
    Nanos first;
    Nanos last;
  };

  explicit Notebook(size_t points) : untold_from_(points) {}

  uint64_t new_serial() { return ++last_serial_; }

  Notes& of(const Home& home) {
    std::unique_ptr<Notes>& notes = notes_[home.serial];
    if (!notes) notes = std::make_unique<Notes>();
    return *notes;
  }

  Notes* find(uint64_t serial) {
    const auto found = notes_.empty() ? notes_.end() : notes_.find(serial);
    return found == notes_.end() ? nullptr : found->second.get();
  }

  // The verdict has been given, by this verifier or an earlier one.
  void close(uint64_t serial) {
    const Notes* notes = find(serial);
    if (notes == nullptr) return;
    for (const auto& [point, run] : notes->placed_from) {
      tell_before(point, {run.life, run.number + 1});
      has_news_ = true;
    }
    has_news_ |= told.tell(*notes);
    notes_.erase(serial);
  }

  // The stray record for an extra packet at `point`, unless an earlier owner has told its run's.
  Home stray_home(uint8_t point, const Extra& extra) {
    if (extra.segment.run < untold_from_[point]) return {};
    return stray_home(point, extra.segment.run, extra.segment.last, extra.arrived, extra.seen);
  }

  Home stray_home(uint8_t point, RunId run, Nanos run_last, Nanos first, Nanos last) {
    const auto [entry, is_new] = strays_.try_emplace(
        {run_last, point, run}, Strays{last_serial_ + 1, point, run, run_last, first, first});
    Strays& strays = entry->second;
    last_serial_ += is_new;
    strays.first = std::min(strays.first, first);
    strays.last = std::max(strays.last, last);
    const Home home{strays.serial};
    of(home).reach = std::max(of(home).reach, run_last);
    return home;
  }

  // Stray records are told in this order, and before any later block, so one run a point says which have
  // been.
  const Strays* first_strays() const { return strays_.empty() ? nullptr : &strays_.begin()->second; }
  void close_first_strays(bool told) {
    const Strays& strays = *first_strays();
    if (told) of({strays.serial}).placed_from[strays.point] = strays.run;
    close(strays.serial);
    strays_.erase(strays_.begin());
  }

  Nanos oldest_stray() const {
    Nanos oldest = kForever;
    for (const auto& [key, strays] : strays_) oldest = std::min(oldest, strays.first);
    return oldest;
  }

  // The strays of a point's earlier runs have been told.
  RunId untold_from(size_t point) const { return untold_from_[point]; }
  void tell_before(size_t point, RunId run) { untold_from_[point] = std::max(untold_from_[point], run); }

  // Call it before close(). The block's verdict has been given now, or else by an earlier owner.
  void note_told(const Home& home, Nanos time, bool now) {
    const Notes* notes = find(home.serial);
    if (notes == nullptr) return;
    if (!now) return told.skip({home.flow, home.number}, time, *notes);
    has_news_ |= told.tell({home.flow, home.number}, time, *notes);
  }

  ToldBefore told;

  // Whether verdicts have moved any of those since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

 private:
  uint64_t last_serial_ = Home::kNobody;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<Notes>> notes_;
  std::map<std::tuple<Nanos, uint8_t, RunId>, Strays> strays_;
  std::vector<RunId> untold_from_;
  bool has_news_ = false;
};

}  // namespace cw::verify
