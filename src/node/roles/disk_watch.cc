#include "node/roles/disk_watch.h"

#include <algorithm>

#include "control/protocol.h"
#include "store/rocks_store.h"

namespace cw::node {
namespace {

constexpr Nanos kHour = 3600 * kSecond;
constexpr size_t kMostSamples = 26;

}  // namespace

void DiskWatch::note(const std::filesystem::space_info& space, uint64_t store_bytes, Nanos now) {
  free_ = space.available;
  if (samples_.empty() || samples_.back().hour != now / kHour) samples_.push_back({now / kHour});
  samples_.back().most_free = std::max(samples_.back().most_free, free_);
  if (samples_.size() > kMostSamples) samples_.pop_front();

  const uint64_t reserve = io::disk_reserve(space.capacity, store_bytes);
  room_.Clear();
  room_.set_is_short(free_ < reserve);
  if (room_.is_short()) return room_.set_hours_left(0);
  if (samples_.size() < 3) return;
  const Sample& first = samples_.front();
  const Sample& last = samples_[samples_.size() - 2];  // The newest whole hour.
  if (last.most_free >= first.most_free) return;
  const uint64_t hours = (free_ - reserve) * (last.hour - first.hour) / (first.most_free - last.most_free);
  room_.set_hours_left(std::min<uint64_t>(hours, UINT32_MAX));
}

bool has_room_for_verdicts(const control::Directory& directory, uint32_t group) {
  const auto& groups = directory.groups();
  if (!groups.contains(group) || !groups.contains(control::kControlGroup)) return true;
  const auto is_short = [&](const pb::GroupMember& member) {
    return directory.is_short_of_room(member.node());
  };
  const auto most_are_short = [&](const auto& members) {
    return 2 * std::ranges::count_if(members, is_short) >= members.size();
  };
  const auto& own = groups.at(group).members();
  if (std::ranges::none_of(own, is_short)) return true;
  const auto& control = groups.at(control::kControlGroup).members();
  const auto is_shared = [&](const pb::GroupMember& member) {
    return is_short(member) && std::ranges::count(control, member.node(), &pb::GroupMember::node) > 0;
  };
  return !most_are_short(own) && !(most_are_short(control) && std::ranges::any_of(own, is_shared));
}

}  // namespace cw::node
