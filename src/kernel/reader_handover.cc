// How a Reader's unfinished datagrams pass to the next process, which numbers its slots and points otherwise.

#include <fmt/format.h>

#include "base/snapshot.h"
#include "kernel/reader.h"

namespace cw::kernel {

std::map<Reader::PointId, std::string> Reader::names_of_tunnels() const {
  std::map<PointId, std::string> names;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    const Slot& slot = slots_[index];
    for (size_t number = 0; slot.lapse.chain != 0 && number < slot.points.size(); ++number) {
      if (slot.points[number].port == 0) continue;
      names[{index, number}] = fmt::format("{} {} {}", slot.lapse.chain, static_cast<int>(slot.lapse.side),
                                           format_point(slot.points[number]));
    }
  }
  return names;
}

std::string Reader::save_fragments() {
  std::pair saved(names_of_tunnels(), std::exchange(reassembler_, {}));
  std::string bytes = snapshot_of(saved);
  reassembler_ = std::move(saved.second);
  return bytes;
}

bool Reader::restore_fragments(std::string_view saved) {
  std::pair<std::map<PointId, std::string>, Reassembler> theirs;
  if (!restore_from(saved, theirs)) return false;
  std::map<std::string, PointId> own;
  for (const auto& [point, name] : names_of_tunnels()) own[name] = point;
  reassembler_ = std::move(theirs.second);
  reassembler_.resume([&](Record& owner) {
    const auto found = own.find(theirs.first[{owner.slot, owner.point}]);
    if (found != own.end()) std::tie(owner.slot, owner.point) = found->second;
    return found != own.end();
  });
  return true;
}

}  // namespace cw::kernel
