#include "tap/routed_headers.h"

#include <algorithm>
#include <utility>

namespace cw::tap {

// A packet that is held back from the log may be dated with a slightly later one.
void RoutedHeaders::add(const RoutedHeader& header, Nanos time) {
  newer_.headers.try_emplace(header.plain, header);
  newer_.needed_until = std::max(newer_.needed_until, time + kMaxRunTime);
}

std::vector<RoutedHeader> RoutedHeaders::take_for(const PackedPackets& run) {
  std::vector<RoutedHeader> taken;
  for (size_t index = 0; index < run.size(); ++index) {
    const Envelope plain = run.sighting(index).envelope & kHeaderMask;
    const auto place = std::ranges::lower_bound(taken, plain, {}, &RoutedHeader::plain);
    if (place != taken.end() && place->plain == plain) continue;
    const auto& headers = (older_.headers.contains(plain) ? older_ : newer_).headers;
    if (const auto found = headers.find(plain); found != headers.end()) taken.insert(place, found->second);
  }
  if (run.first_time() > older_.needed_until) older_ = std::exchange(newer_, {});
  return taken;
}

}  // namespace cw::tap
