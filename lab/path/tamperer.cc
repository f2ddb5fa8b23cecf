#include "lab/path/tamperer.h"

#include <limits>

namespace cw::lab {

Tamperer::Tamperer(TamperSettings settings, size_t functions, uint64_t seed)
    : settings_(std::move(settings)), functions_(functions), seed_(seed), random_(seed) {
  if (functions == 0) std::erase(settings_.attacks, Attack::kReroute);
}

Tamper Tamperer::draw(uint64_t bits) const {
  Random random(bits);
  const Attack attack = settings_.attacks[random.below(settings_.attacks.size())];
  return {attack,
          static_cast<uint8_t>(random.below(attack == Attack::kReroute ? functions_ : functions_ + 1))};
}

std::optional<Tamper> Tamperer::choose(uint64_t connection, bool last) {
  if (settings_.attacks.empty()) return std::nullopt;
  const uint64_t lot = scramble(seed_, connection);
  if (unit_interval(lot) < settings_.connections) return draw(lot);
  if (random_.chance(settings_.packets) || (last && random_.chance(settings_.last_packets))) {
    return draw(random_.bits());
  }
  return std::nullopt;
}

double Tamperer::stray_gap() {
  return settings_.strays > 0 ? random_.exponential(1 / settings_.strays)
                              : std::numeric_limits<double>::infinity();
}

}  // namespace cw::lab
