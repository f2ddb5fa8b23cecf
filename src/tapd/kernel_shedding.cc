#include "tapd/kernel_shedding.h"

#include <spdlog/spdlog.h>

namespace cw::node {
namespace {

constexpr Nanos kLongestLag = 60 * kSecond;
constexpr Nanos kMeasuresFor = kSecond;  // After it was last behind.

}  // namespace

void KernelShedding::hear(const tap::Pull& pull, Nanos now) {
  if (pull.wait > 0) shedder_.hear_verifier(pull.wait, now);
}

void KernelShedding::look(bool has_caught_up, Nanos now) {
  has_caught_up_ |= has_caught_up;
  if (!shedder_.is_due(now)) return;
  const bool keeps_up = std::exchange(has_caught_up_, has_caught_up);
  std::vector<tap::Shedder::Load> loads;
  for (const auto& [id, packets, missed, through, fill] : programs_.take_traffic()) {
    programs_.take_levels(id, [&, id = id](const auto& counts) { tap_.add_shed(id, counts); });
    const Nanos lag = keeps_up ? 0 : std::clamp<Nanos>(now - through, 0, kLongestLag);
    loads.push_back(
        {id, tenants_[id], packets, missed, through, lag, fill, unread_.contains(id) ? 0 : tap_.kept(id)});
    if (keeps_up) continue;
    tap_.measure(id);
    measures_until_ = now + kMeasuresFor;
  }
  const bool had_time = shedder_.shed().empty();
  std::set<ChainId> changed = std::exchange(shed_, {});
  for (const auto& [id, kept, rate] : shedder_.look(now, loads)) {
    const bool is_read =
        kept == 1 ? (tap_.keep(id, kept, rate), true) : kept > 0 && tap_.keep(id, kept, rate);
    is_read ? void(unread_.erase(id)) : void(unread_.insert(id));
  }
  // The shedder forgets a chain that falls silent.
  for (const auto& [id, kept] : shedder_.shed()) shed_.insert(id);
  for (const ChainId id : changed) {
    if (shed_.contains(id)) continue;
    tap_.keep(id, 1, 0);
    unread_.erase(id);
  }
  if (had_time && !shed_.empty())
    spdlog::warn("it is overloaded, so some connections of {} chains go unwatched", shed_.size());
  std::set<std::string_view> shed_tenants;
  for (const ChainId id : shed_) shed_tenants.insert(tenants_[id]);
  for (const tap::Shedder::Load& load : loads) {
    if (shed_tenants.contains(load.tenant)) tap_.join_others(load.chain, now);
  }
  tap_.tend_filters(now, now < measures_until_);
  for (const ChainId id : unread_)
    tap_.add_lapse({tap::Lapse::Kind::kOverloaded, tap::Side::kIn, now, now, 0, id});
  for (const tap::Shedder::Load& load : loads) {
    programs_.set_shed(load.chain, unread_.contains(load.chain));
    programs_.set_share(load.chain, tap_.shed_plan(load.chain));
  }
}

}  // namespace cw::node
