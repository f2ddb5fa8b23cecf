#include "tapd/handover.h"

#include "base/rehearsal.h"
#include "base/wire.h"
#include "tap/reloading.h"

namespace cw::node {
namespace {

using Attachment = kernel::Hooks::Attachment;

constexpr const char* kSocketName = "handover";
constexpr Nanos kLongestWait = 60 * kSecond;  // The supervisor must wait longer.
constexpr Nanos kLookEvery = 100 * kMillisecond;

bool await_readable(const io::LocalSocket& socket, Nanos deadline, const std::stop_token& stop = {}) {
  while (io::wait_readable(std::array{socket.fd()}, io::monotonic_now() + kLookEvery) == 0) {
    if (stop.stop_requested() || io::monotonic_now() >= deadline) return false;
  }
  return true;
}

// Either process may wait long for Linux's lock between two messages.
std::optional<io::LocalSocket::Message> receive_by(const io::LocalSocket& socket, Nanos deadline,
                                                   const std::stop_token& stop = {}) {
  return await_readable(socket, deadline, stop) ? socket.receive() : std::nullopt;
}

// The next process forwards nothing meanwhile, so a tagger with inline chains does not wait.
void await_macs(TapPump& pump) {
  if (pump.stats().kernel.chains < pump.tap_stats().chains) return;
  const Nanos deadline = io::monotonic_now() + tap::Tap::kLongestWaitForMacs;
  for (;;) {
    const bool is_drained = pump.drain_ring();
    const Nanos now = io::monotonic_now();
    if (now >= deadline || !pump.is_amid_mac(now)) return;
    if (is_drained) io::wait_readable(pump.fds(), now + TapPump::kDrainEvery);
  }
}

std::optional<io::LocalSocket::Message> ask(const io::LocalSocket& predecessor, Nanos patience) {
  return predecessor.send("") ? receive_by(predecessor, io::monotonic_now() + patience) : std::nullopt;
}

std::vector<Attachment> read_attachments(const io::LocalSocket& predecessor,
                                         std::optional<io::LocalSocket::Message> message) {
  std::vector<Attachment> attachments;
  for (; message && !message->bytes.empty(); message = predecessor.receive()) {
    Reader in(message->bytes);
    attachments.push_back({static_cast<uint32_t>(in.varint()), static_cast<uint32_t>(in.varint()),
                           std::move(message->descriptor)});
  }
  return attachments;
}

}  // namespace

Handover::Handover(io::LocalSocket listener)
    : socket_(std::move(listener)), deadline_(io::monotonic_now() + kLongestWait) {}

std::optional<Handover> Handover::listen(const std::filesystem::path& folder) {
  std::optional<io::LocalSocket> listener = io::LocalSocket::listen(folder / kSocketName);
  return listener ? std::optional(Handover(std::move(*listener))) : std::nullopt;
}

bool Handover::await_successor(const std::stop_token& stop) {
  std::optional<io::LocalSocket> successor =
      await_readable(socket_, deadline_, stop) ? socket_.accept() : std::nullopt;
  if (!successor) return false;
  socket_ = std::move(*successor);
  return receive_by(socket_, deadline_, stop).has_value();
}

bool Handover::finish(TapPump& pump, Edition edition) const {
  await_macs(pump);
  for (const Attachment& attachment : pump.give_up()) {
    std::string bytes;
    Writer out(bytes);
    out.varint(attachment.hook);
    out.varint(attachment.program);
    if (!socket_.send(bytes, attachment.in_tcx.get())) return false;
  }
  return socket_.send("") && receive_by(socket_, deadline_) &&
         socket_.send(rehearsal::in_edition(edition, pump.save_logs()));
}

std::optional<io::LocalSocket> find_predecessor(const std::filesystem::path& folder) {
  return io::LocalSocket::connect(folder / kSocketName);
}

// Inline chains lose their packets meanwhile.
void succeed(const io::LocalSocket& predecessor, TapPump& pump) {
  const Nanos patience = pump.needs_sockets() ? io::LocalSocket::kPatience : tap::kLongestHandover;
  std::optional<io::LocalSocket::Message> first = ask(predecessor, patience);
  const bool has_hung = !first;
  pump.take_over(read_attachments(predecessor, std::move(first)), [&] {
    std::optional<io::LocalSocket::Message> logs = has_hung ? std::nullopt : ask(predecessor, patience);
    if (!logs) return std::string();
    const Edition edition = rehearsal::edition_of(logs->bytes, program_editions());
    return rehearsal::from_edition(edition, std::move(logs->bytes));
  });
}

}  // namespace cw::node
