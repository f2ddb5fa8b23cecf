#include "permit/families.h"

#include <cassert>

namespace cw::packet {

std::shared_ptr<Family> Families::find(uint64_t key, Nanos time) const {
  const std::shared_ptr<Family>* found = table_.find(key);
  if (found == nullptr) return nullptr;
  const Family& family = **found;
  return family.inside > 0 || (family.displaced > 0 && time <= family.used + longest_stay_) ? *found
                                                                                            : nullptr;
}

std::shared_ptr<Family> Families::join(std::shared_ptr<Family> family, uint64_t key, const Header& member,
                                       Digest name, Nanos time) {
  if (!family)
    family =
        std::make_shared<Family>(Family{.key = key, .number = ++founded_, .name = name, .first = member});
  const Header& first = family->first;
  family->mixed_ends |= member.ends != first.ends || member.vlans != first.vlans;
  family->mixed_seq |= member.seq != first.seq;
  family->mixed_ack |= member.ack != first.ack;
  family->mixed_id |= member.id != first.id;
  family->used = std::max(family->used, time);
  ++family->inside;
  return table_.put(family->key, family, time);
}

void Families::prolong(uint64_t key, const Header& packet, Nanos time) {
  const std::shared_ptr<Family> family = find(key, time);
  if (!family || family->displaced == 0 || !family->first.same_numbers(packet)) return;
  family->used = std::max(family->used, time);
  table_.put(key, family, time);
}

void Families::release(Family& family) {
  assert(family.inside > 0);
  if (--family.inside > 0 || family.displaced > 0) return;
  const std::shared_ptr<Family>* listed = table_.find(family.key);
  if (listed != nullptr && listed->get() == &family) table_.erase(family.key);
}

}  // namespace cw::packet
