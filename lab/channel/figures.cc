#include "lab/channel/figures.h"

namespace cw::lab::channel {

void Figures::operator+=(const Figures& other) {
  for (Count Figures::* count :
       {&Figures::untouched, &Figures::clean, &Figures::own, &Figures::touched, &Figures::timely}) {
    (this->*count).blocks += (other.*count).blocks;
    (this->*count).packets += (other.*count).packets;
  }
  for (uint64_t Figures::* number :
       {&Figures::false_clean, &Figures::false_tampered, &Figures::sent, &Figures::held, &Figures::rounds,
        &Figures::spells, &Figures::manifest_bytes, &Figures::reports, &Figures::urgent_reports,
        &Figures::chain_ms}) {
    this->*number += other.*number;
  }
  for (Histogram Figures::* histogram :
       {&Figures::added_delay, &Figures::verdict_delay, &Figures::call_verdict_delay}) {
    std::vector<uint64_t>& ours = (this->*histogram).buckets;
    const std::vector<uint64_t>& theirs = (other.*histogram).buckets;
    ours.resize(std::max(ours.size(), theirs.size()));
    std::ranges::transform(theirs, ours, ours.begin(), std::plus());
  }
  longest_delay = std::max(longest_delay, other.longest_delay);
}

}  // namespace cw::lab::channel
