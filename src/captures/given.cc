#include "captures/given.h"

namespace cw::verify {
namespace {

constexpr size_t kMaxGivenLooks = 64;

}  // namespace

void Twins::add(const std::shared_ptr<Given>& given) {
  for (; !added_.empty() && added_.front()->second.expired(); added_.pop_front())
    by_digest_.erase(added_.front());
  const packet::Parsed& packet = given->bytes->packet.inner;
  if (packet.connection.proto == packet::kTcp && packet.payload < packet.body.size())
    added_.push_back(by_digest_.emplace(given->bytes->packet.digest, given));
}

void Twins::put_likeliest_in(Given& chosen, const Whereabouts& where,
                             const std::function<bool(Original&)>& is_gone) {
  auto [next, end] = by_digest_.equal_range(chosen.bytes->packet.digest);
  for (size_t looks = 0; next != end && looks < kMaxGivenLooks; ++next, ++looks) {
    const std::shared_ptr<Given> twin = next->second.lock();
    if (twin && where.rank_of(twin->original->time) < where.rank_of(chosen.original->time) &&
        !is_gone(*twin->original))
      std::swap(twin->original, chosen.original);
  }
}

}  // namespace cw::verify
