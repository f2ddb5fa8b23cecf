#include "tapd/kernel_shedding.h"

#include <spdlog/spdlog.h>

namespace cw::node {
namespace {

constexpr Nanos kLongestLag = 60 * kSecond;

}  // namespace

void KernelShedding::hear(const tap::Pull& pull, Nanos now) {
  if (pull.wait > 0) shedder_.hear_verifier(pull.wait, now);
}

void KernelShedding::look(bool has_caught_up, kernel::Sink& sink, Nanos now) {
  has_caught_up_ |= has_caught_up;
  if (!shedder_.is_due(now)) return;
  const bool keeps_up = std::exchange(has_caught_up_, has_caught_up);
  std::vector<tap::Shedder::Load> loads;
  for (const auto& [id, packets, missed, through, fill] : programs_.take_traffic()) {
    loads.push_back({id, tenants_[id], packets, missed, through,
                     keeps_up ? 0 : std::clamp<Nanos>(now - through, 0, kLongestLag), fill});
  }
  const size_t before = shedder_.shed().size();
  shedder_.look(now, loads);
  if (shedder_.shed().size() > before)
    spdlog::warn("it is overloaded, so {} chains go unwatched", shedder_.shed().size());
  for (const ChainId id : shedder_.shed())
    sink.add_lapse({tap::Lapse::Kind::kOverloaded, tap::Side::kIn, now, now, 0, id});
  for (const tap::Shedder::Load& load : loads)
    programs_.set_shed(load.chain, shedder_.shed().contains(load.chain));
}

}  // namespace cw::node
