#include "lab/live/deed_log.h"

#include <utility>

#include "base/text.h"
#include "base/verdict_text.h"

namespace cw::lab {
namespace {

constexpr std::array kFates{"delivered", "blocked", "dropped", "lost by the lab", "lost by a tap"};
static_assert(kFates.size() == static_cast<size_t>(Fate::kLostByTap) + 1);

std::string describe(const PacketTruth& packet) {
  const char* fate = kFates.at(static_cast<size_t>(packet.fate));
  if (packet.fate == Fate::kDropped) return fmt::format("{} at hop {}", fate, +packet.hop);
  if (packet.change == Change::kNone) return fate;
  return fmt::format("{} at hop {}, then {}", packet.change == Change::kModified ? "modified" : "rerouted",
                     +packet.hop, fate);
}

std::string describe(const Slip& slip) {
  std::vector<std::string> places;
  for (Stage stage = 0; std::cmp_less(stage, slip.where.size()); ++stage) {
    if (slip.where[stage])
      places.push_back(fmt::format("{} {}", is_link(stage) ? "link" : "function", hop_of(stage)));
  }
  return fmt::format("packet {}: lost or let go late by {}", slip.serial, fmt::join(places, " or "));
}

}  // namespace

DeedLog::DeedLog(const std::filesystem::path& folder, const Plan& plan) : file_(folder / "deeds.log") {
  for (const ChainPlan& chain : plan.chains) chains_[chain.route.vni] = chain.name;
}

void DeedLog::see(uint32_t vni, const Truth& truth) {
  const std::scoped_lock lock(mutex_);
  const std::string& chain = chains_.at(vni);
  for (const Slip& slip : truth.slips) slipped_.emplace(vni, slip.serial);
  for (const auto* packets : {&truth.packets, &truth.unseen}) {
    for (const PacketTruth& packet : *packets) {
      const bool slipped = slipped_.erase({vni, packet.serial}) > 0;
      if (!slipped && packet.fate == Fate::kDelivered && packet.change == Change::kNone) continue;
      note(std::max(packet.sent, packet.departed),
           fmt::format("{} packet {} of connection {:016x}{}: {}", chain, packet.serial, packet.connection,
                       packet.has_copies ? ", a copy" : "", describe(packet)));
    }
  }
  for (const Slip& slip : truth.slips) note(slip.time, chain + " " + describe(slip));
  for (const Injection& injection : truth.injections) {
    const std::string how =
        injection.by_policy ? "answered" : fmt::format("injected at hop {}", injection.hop);
    note(injection.time, fmt::format("{} {}: {}{}", chain, how, format_connection(injection.connection),
                                     injection.delivered ? "" : ", not delivered"));
    for (const Slip& slip : injection.slips) note(slip.time, chain + " " + describe(slip));
  }
}

void DeedLog::note(Nanos time, const std::string& what) { file_ << format_time(time) << ' ' << what << '\n'; }

}  // namespace cw::lab
