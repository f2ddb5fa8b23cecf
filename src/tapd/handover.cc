#include "tapd/handover.h"

#include <spdlog/spdlog.h>

#include "base/rehearsal.h"
#include "base/wire.h"

namespace cw::node {
namespace {

using Attachment = kernel::Hooks::Attachment;

constexpr const char* kSocketName = "handover";
constexpr Nanos kLongestWait = 60 * kSecond;      // The supervisor must wait longer.
constexpr Nanos kDrainEvery = 20 * kMillisecond;  // A tagger's gates need their schedules.

// Returns whether the socket can be read by then.
bool drain_until_readable(TapPump& pump, const io::LocalSocket& socket, Nanos deadline) {
  std::vector<int> fds = pump.fds();
  fds.insert(fds.begin(), socket.fd());
  while (io::monotonic_now() < deadline) {
    const Nanos until = pump.drain_ring() ? io::monotonic_now() + kDrainEvery : 0;
    if ((io::wait_readable(fds, until) & 1) != 0) return true;
  }
  return false;
}

// The next process forwards nothing meanwhile, so a tagger with inline chains does not wait.
void await_macs(TapPump& pump) {
  if (pump.stats().kernel.chains < pump.tap_stats().chains) return;
  const Nanos deadline = io::monotonic_now() + tap::Tap::kLongestWaitForMacs;
  for (;;) {
    const bool is_drained = pump.drain_ring();
    const Nanos now = io::monotonic_now();
    if (now >= deadline || !pump.is_amid_mac(now)) return;
    if (is_drained) io::wait_readable(pump.fds(), now + kDrainEvery);
  }
}

bool hand_over(io::LocalSocket listener, TapPump& pump, Edition edition) {
  const Nanos deadline = io::monotonic_now() + kLongestWait;
  if (!drain_until_readable(pump, listener, deadline)) return false;
  const std::optional<io::LocalSocket> successor = io::LocalSocket(std::move(listener)).accept();
  if (!successor || !drain_until_readable(pump, *successor, deadline) || !successor->receive()) return false;
  await_macs(pump);
  for (const Attachment& attachment : pump.give_up()) {
    std::string bytes;
    Writer out(bytes);
    out.varint(attachment.hook);
    out.varint(attachment.program);
    if (!successor->send(bytes, attachment.in_tcx.get())) return false;
  }
  if (!successor->send("")) return false;
  // Many hooks take long to replace, and a signal ends one wait.
  while (io::wait_readable(std::array{successor->fd()}, deadline) == 0) {
    if (io::monotonic_now() >= deadline) return false;
  }
  return successor->receive() && successor->send(rehearsal::in_edition(edition, pump.save_logs()));
}

std::vector<Attachment> ask_for_attachments(const io::LocalSocket& predecessor) {
  std::vector<Attachment> attachments;
  predecessor.send("");
  for (auto message = predecessor.receive(); message && !message->bytes.empty();
       message = predecessor.receive()) {
    Reader in(message->bytes);
    attachments.push_back({static_cast<uint32_t>(in.varint()), static_cast<uint32_t>(in.varint()),
                           std::move(message->descriptor)});
  }
  return attachments;
}

}  // namespace

std::jthread await_successor(const std::filesystem::path& folder, std::unique_ptr<TapPump> pump,
                             Edition edition) {
  pump->close_sockets();
  std::optional<io::LocalSocket> listener = io::LocalSocket::listen(folder / kSocketName);
  if (!listener) return {};
  return std::jthread([folder, listener = std::move(*listener), pump = std::move(pump), edition]() mutable {
    if (!hand_over(std::move(listener), *pump, edition))
      spdlog::warn("{} loses its logs, since no next process has taken them", folder.filename().string());
  });
}

std::optional<io::LocalSocket> find_predecessor(const std::filesystem::path& folder) {
  return io::LocalSocket::connect(folder / kSocketName);
}

void succeed(const io::LocalSocket& predecessor, TapPump& pump) {
  pump.take_over(ask_for_attachments(predecessor), [&] {
    std::optional<io::LocalSocket::Message> logs =
        predecessor.send("") ? predecessor.receive() : std::nullopt;
    if (!logs) return std::string();
    const Edition edition = rehearsal::edition_of(logs->bytes, program_editions());
    return rehearsal::from_edition(edition, std::move(logs->bytes));
  });
}

}  // namespace cw::node
