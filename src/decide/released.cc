#include "decide/released.h"

namespace cw::decide {

void Released::add(Id exit, const Seen& seen) {
  packets_.push_back({exit, seen});
  first_ = std::min(first_, seen.hi);
}

void Released::resolve(const Fates& fates, Output& out) {
  if (packets_.empty()) return;
  first_ = kForever;
  std::erase_if(packets_, [&](const Packet& packet) {
    const std::optional<Ending> ending = fates.ending(packet.exit);
    if (!ending) first_ = std::min(first_, packet.seen.hi);
    if (ending && ending->fate != Fate::kVouched)
      out.returned.push_back({packet.seen.source.point - 1, packet.seen});
    return ending.has_value();
  });
  if (packets_.empty()) packets_.shrink_to_fit();
}

void Released::rename(const std::function<void(Names&)>& rename) {
  for (Packet& packet : packets_) {
    Names names{.connection = packet.seen.connection};
    rename(names);
    packet.seen.connection = names.connection;
  }
}

void Released::transfer(Archive& archive, Fates& fates, size_t hops) {
  archive.list(packets_, [&](Packet& packet) {
    fates.transfer_id(archive, packet.exit);
    packet.seen.source = source_of(packet.exit);
    archive.require(packet.seen.source.point > 0 && packet.seen.source.point < hops);
    archive.number(packet.seen.connection);
    archive.bounds(packet.seen.lo, packet.seen.hi);
    first_ = std::min(first_, packet.seen.hi);
  });
}

}  // namespace cw::decide
