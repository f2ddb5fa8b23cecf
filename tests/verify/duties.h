#pragma once

#include <span>

#include "tests/verify/course.h"

namespace cw::verify::histories {

// What a verifier owes for each packet and difference of a course, and where it is free. Packets are the
// script's, by their places in it.
class Duties {
 public:
  Duties(const History& history, const Course& course, bool evidence_lost);

  bool must_doubt(size_t packet) const;  // Its block may not be vouched for.
  bool may_doubt(size_t packet) const;   // Its block need not be.

  // The exit lost a packet, or may have. No later point shows which.
  bool fails_to_leave(const PointLapse& given) const;
  bool surely_blocked(size_t packet) const;
  bool maybe_blocked(size_t packet) const;

  bool has_copies(const Flight& flight) const;
  bool lawful(const Difference& difference) const;  // The function's policy allows it.
  bool is_harm(const Difference& difference) const;
  bool covered(const Difference& difference) const;  // By the time, place and chain of some lapse.

  // Whether "drop" or "inject" is a true account of it, and not half of one.
  bool may_stand_alone(const Difference& difference) const;

  bool may_be_unproven_extra(const Difference& difference) const;
  bool must_show(const Difference& difference) const;  // An injection that the exit saw.
  bool left_together(std::span<const Flight> block, const Difference& extra) const;

  // Whether the taps' budgets cover every harm that must be proven, and is not among those told.
  bool told_enough(std::span<const Difference* const> told) const;

 private:
  void form_groups();
  Nanos awaited_until(size_t packet) const;
  bool confusable(const Difference& one, const Difference& other) const;
  bool may_cancel(const Difference& difference) const;
  const Difference* other_half(const Difference& difference) const;
  bool near_blindness(const Flight& flight, bool extra) const;
  bool may_be_unseen(const Difference& difference) const;
  bool covers_a_copy(const Difference& difference) const;
  bool covers(const PointLapse& lapse, const Difference& difference) const;
  bool is_silent(const Difference& difference, Nanos from, Nanos to) const;
  bool touches_a_gap(size_t packet) const;
  Nanos last_moved(size_t packet) const;
  bool must_prove(const Difference& difference) const;
  bool casts_doubt(const Difference& difference) const;

  const History& history_;
  const std::vector<Sent>& packets_;
  const Course& course_;
  const std::vector<Difference>& differences_;
  bool evidence_lost_;
  std::vector<size_t> group_;  // Each packet's first copy among those that may be taken for each other.
};

}  // namespace cw::verify::histories
