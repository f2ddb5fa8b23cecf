#include "lab/cloud/orchestrator.h"

#include "lab/live/station_runner.h"

namespace cw::cloud {
namespace {

constexpr size_t kUsualGuests = 4;
constexpr double kLeastRate = 50;  // Packets a second each way.
constexpr double kMostRate = 500;
constexpr Nanos kCopyingMemory = 150 * kMillisecond;
constexpr Nanos kHypervisorExits = 50 * kMillisecond;  // From a guest's last packet to its device's end.

void wait_for(Nanos length) { lab::sleep_until(lab::lab_now() + length); }

std::string row_of(uint32_t guest, size_t server) {
  return fmt::format("chains/web/ports/guest-{}/{}", guest, kGuestServers.at(server));
}

}  // namespace

Status Orchestrator::run(Nanos end) {
  Nanos next = lab::lab_now() + static_cast<Nanos>(random_.between(0.6, 1) * kSecond);
  while (guests_.size() < kUsualGuests) {
    if (Status came = come(); !came) return came;
  }
  for (; next < end && lab::lab_now() < end; next += kSecond) {
    lab::sleep_until(next);
    if (Status changed = change_one(); !changed) return changed;
  }
  return {};
}

Status Orchestrator::change_one() {
  const auto count = [&](const char* name, Status done) {
    ++changes_[name];
    return done;
  };
  if (guests_.size() < kUsualGuests) return count("come", come());
  const auto chosen = guests_.begin() + static_cast<ptrdiff_t>(random_.below(guests_.size()));
  lab::sleep_until(chosen->settled_at);
  const uint64_t choice = random_.below(3);
  if (choice == 0) {
    if (chosen->running) stop(*chosen);
    const Guest gone = std::move(*chosen);
    guests_.erase(chosen);
    return count("go", unbind(gone.number, gone.binding));
  }
  if (!chosen->running) return count("start", start(*chosen));
  if (choice == 1) return count("migrate", migrate(*chosen));
  stop(*chosen);
  return count("stop", {});
}

Status Orchestrator::come() {
  const uint32_t number = number_ << 20 | ++made_;
  auto binding = bind(number, random_.below(kGuestServers.size()));
  if (!binding) return binding.error();
  return start(guests_.emplace_back(Guest{number, std::move(*binding)}));
}

Nanos Orchestrator::time_to_bind() { return static_cast<Nanos>(random_.between(0.1, 0.5) * kSecond); }

Status Orchestrator::start(Guest& guest) {
  auto device = Device::make(guest.binding.interface, mac_of_guest(guest.number));
  if (!device) return device.error();
  const Nanos speaks_at = lab::lab_now() + time_to_bind();
  const double rate = kLeastRate * std::pow(kMostRate / kLeastRate, random_.uniform());
  fabric_.boot(guest.number, std::move(*device), rate, speaks_at);
  guest.running = true;
  guest.settled_at = speaks_at + 100 * kMillisecond;
  return {};
}

void Orchestrator::stop(Guest& guest) {
  fabric_.halt(guest.number);
  wait_for(kHypervisorExits);
  fabric_.unplug(guest.number);
  guest.running = false;
}

Status Orchestrator::migrate(Guest& guest) {
  auto binding = bind(guest.number, (guest.binding.server + 1) % kGuestServers.size());
  auto device = binding ? Device::make(binding->interface, mac_of_guest(guest.number)) : binding.error();
  if (!device) return device.error();
  wait_for(time_to_bind());
  fabric_.begin_move(guest.number, std::move(*device));
  wait_for(kCopyingMemory);
  fabric_.finish_move(guest.number);
  wait_for(kHypervisorExits);
  fabric_.unplug(guest.number);
  return unbind(guest.number, std::exchange(guest.binding, std::move(*binding)));
}

Result<Orchestrator::Binding> Orchestrator::bind(uint32_t guest, size_t server) {
  Binding binding{server};
  for (int slot = 0; binding.interface.empty(); ++slot) {
    const auto [name, is_free] = interfaces_.insert(fmt::format("s{}w{}vnet{}", server, number_, slot));
    if (is_free) binding.interface = *name;
  }
  pb::Port port;
  port.set_interface(binding.interface);
  port.add_macs(mac_text(mac_of_guest(guest)));
  if (Status put = site_.change("PUT", row_of(guest, server), &port); !put) return put.error();
  return binding;
}

Status Orchestrator::unbind(uint32_t guest, const Binding& binding) {
  interfaces_.erase(binding.interface);
  return site_.change("DELETE", row_of(guest, binding.server));
}

}  // namespace cw::cloud
