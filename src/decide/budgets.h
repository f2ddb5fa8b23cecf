#pragma once

#include <array>
#include <map>

#include "decide/half.h"

namespace cw::decide {

// Charges halves to the gaps' counts, in constant space for each half. In a flood it proves what the
// matching, which has to forget, cannot: that the gaps do not explain them all.
//
// Halves come after all gaps that can pay for them. So taking the count that ends first leaves the most for
// later.
class Budgets {
 public:
  // Takes a half that the matching has not proven to be a new deed, or else only notes it.
  // Returns whether neither a count nor a half of the other kind is left for it.
  bool add(const Half& half, News news);
  // Forgets what ended before `time`.
  void forget(Nanos time);
  void transfer(Archive& archive);

 private:
  struct Account {
    int hop = 0;
    bool extra = false;
    Nanos to = 0;

    auto operator<=>(const Account&) const = default;
  };
  // The halves of one kind that no count has paid for. Each may be of one deed with a half that took a count.
  struct Unpaid {
    uint64_t count = 0;
    Nanos to = kLongAgo;
    Nanos forgotten_to = kLongAgo;
  };

  std::map<Account, uint64_t> left_;
  std::array<Unpaid, 2> unpaid_;  // By `extra`.
  Nanos forgotten_to_ = kLongAgo;
};

}  // namespace cw::decide
