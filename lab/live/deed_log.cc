#include "lab/live/deed_log.h"

#include "base/text.h"
#include "base/verdict_text.h"

namespace cw::lab {
namespace {

constexpr std::array kFates{
    "delivered", "blocked",         "dropped",       "modified",    "modified, then out of sight",
    "rerouted",  "lost by the lab", "lost by a tap", "out of sight"};
static_assert(kFates.size() == static_cast<size_t>(Fate::kUnsure) + 1);

}  // namespace

DeedLog::DeedLog(const std::filesystem::path& folder, const Plan& plan) : file_(folder / "deeds.log") {
  for (const ChainPlan& chain : plan.chains) chains_[chain.route.vni] = chain.name;
}

void DeedLog::see(uint32_t vni, const Truth& truth) {
  const std::string& chain = chains_.at(vni);
  for (const auto* packets : {&truth.packets, &truth.unseen}) {
    for (const PacketTruth& packet : *packets) {
      if (packet.fate == Fate::kDelivered) continue;
      note(std::max(packet.sent, packet.departed),
           fmt::format("{} packet {} of connection {:016x}{}: {} at hop {}", chain, packet.serial,
                       packet.connection, packet.has_copies ? ", a copy" : "",
                       kFates.at(static_cast<size_t>(packet.fate)), +packet.hop));
    }
  }
  for (const Injection& injection : truth.injections) {
    note(injection.time,
         fmt::format("{} injected at hop {}: {}{}", chain, injection.hop,
                     format_connection(injection.connection), injection.delivered ? "" : ", not delivered"));
  }
  for (const LongHold& hold : truth.long_holds) {
    note(hold.until, fmt::format("{} packet {}: let go late by {} {}", chain, hold.serial,
                                 hold.in_function ? "function" : "link", hold.hop));
  }
}

void DeedLog::note(Nanos time, const std::string& what) {
  const std::scoped_lock lock(mutex_);
  file_ << format_time(time) << ' ' << what << '\n';
}

}  // namespace cw::lab
