#include "kernel/address_watch.h"

#include "os/clock.h"

namespace cw::kernel {
namespace {

// One that it had only while it was down has let nothing pass. If news was lost, only the address that it has
// now is known.
bool has_had_another(int interface, const MacAddress& address, const LinkNews& news) {
  if (news.is_incomplete && address_of_link(interface) != address) return true;
  const auto had = news.addresses.find(interface);
  return had != news.addresses.end() && std::ranges::any_of(had->second, [&](const auto& each) {
           return each.first != address && (each.second.was_up || each.second.is_latest);
         });
}

}  // namespace

void AddressWatch::begin(Reader::PointId point, const Bindings::Key& key) {
  const int interface = interfaces_[point] = bindings_.at(key).interface;
  const auto [entry, is_new] = points_.try_emplace({interface, point});
  entry->second.key = key;
  if (is_new) entry->second.address = bindings_.address_to_keep(key);
}

void AddressWatch::end(Reader::PointId point) {
  if (const auto ended = interfaces_.extract(point))
    points_.at({ended.mapped(), point}).ended_at = io::monotonic_now();
}

void AddressWatch::forget(uint32_t slot) {
  std::erase_if(interfaces_, [slot](const auto& each) { return each.first.first == slot; });
  std::erase_if(points_, [slot](const auto& each) { return each.first.second.first == slot; });
}

void AddressWatch::hear(const LinkNews& news, Nanos since, Reader& reader) {
  if (news.addresses.empty() && !news.is_incomplete) return;
  for (auto& [place, watched] : points_) {
    if (!watched.address || watched.ended_at < reader.through() ||
        !has_had_another(place.first, *watched.address, news))
      continue;
    reader.hide(place.second, since);
    watched.is_hidden = true;
  }
}

// A point's number is used again only once the ring has been read past its end.
void AddressWatch::settle(const LinkNews& news, Reader& reader) {
  for (auto& [place, watched] : points_) {
    if (std::exchange(watched.is_hidden, false)) reader.show(place.second);
    if (watched.ended_at == kForever && news.concerns(place.first))
      watched.address = bindings_.address_to_keep(watched.key);
  }
  std::erase_if(points_, [&](const auto& each) { return each.second.ended_at < reader.through(); });
}

}  // namespace cw::kernel
