#include "kernel/hold_device.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cassert>

#include "kernel/programs/gate_layout.h"
#include "kernel/tc_filter.h"

namespace cw::kernel {
namespace {

using Direction = Point::Direction;

// The most that Linux allows. Every ticket's frames fit.
constexpr int kQueueLength = INT16_MAX;
static_assert(kMaxHeld <= kQueueLength + 1);

TcFilter filter_on(int index, Direction direction) {
  return {index, direction, /*handle=*/1, /*priority=*/1};
}

}  // namespace

Result<std::unique_ptr<HoldDevice>> HoldDevice::open(const Program& program) {
  Result<TapDevice> device =
      TapDevice::make("cwhold", "the tagger's hold device", kQueueLength, /*offloads=*/true);
  if (!device) return device.error();
  Result<io::Descriptor> inlet = device->open_unsteered();
  if (!inlet) return inlet.error();
  if (!filter_on(device->index(), Direction::kRx).attach(program.function("on_release")) ||
      !filter_on(device->index(), Direction::kTx).attach(program.function("on_turn")))
    return device->failed_to("attach to");
  if (const Status up = device->bring_up(); !up) return up.error();
  aio_context_t writes = 0;
  if (syscall(SYS_io_setup, kMostAtOnce, &writes) < 0) return device->failed_to("set up writing to");
  return std::unique_ptr<HoldDevice>(new HoldDevice(program, std::move(*device), std::move(*inlet), writes));
}

HoldDevice::HoldDevice(Program program, TapDevice device, io::Descriptor inlet, aio_context_t writes)
    : program_(std::move(program)),
      device_(std::move(device)),
      inlet_(std::move(inlet)),
      writes_(writes),
      buffer_(sizeof(HeldFrame::Offloads) + kLongestMerged) {}

HoldDevice::~HoldDevice() { syscall(SYS_io_destroy, writes_); }

bool HoldDevice::works() const {
  return device_.is_up() && filter_on(device_.index(), Direction::kRx).program() != 0 &&
         filter_on(device_.index(), Direction::kTx).program() != 0;
}

// It fails, and loses the frame, for one whose offloads it cannot describe.
std::optional<Bytes> HoldDevice::read() {
  const ssize_t size = ::read(device_.fd(), buffer_.data(), buffer_.size());
  if (size < 0) return errno == EINVAL ? std::optional(Bytes()) : std::nullopt;
  return Bytes(buffer_).first(size);
}

// The device never makes a write wait, so all are done when the first call returns.
std::bitset<HoldDevice::kMostAtOnce> HoldDevice::write(std::span<const HeldFrame> frames) {
  assert(frames.size() <= kMostAtOnce);
  std::array<iocb, kMostAtOnce> requests;
  std::array<iocb*, kMostAtOnce> list;
  for (size_t i = 0; i < frames.size(); ++i) {
    requests[i] = {.aio_data = i,
                   .aio_lio_opcode = IOCB_CMD_PWRITE,
                   .aio_fildes = static_cast<uint32_t>(inlet_.get()),
                   .aio_buf = reinterpret_cast<uintptr_t>(frames[i].message().data()),
                   .aio_nbytes = frames[i].message().size()};
    list[i] = &requests[i];
  }
  syscall(SYS_io_submit, writes_, frames.size(), list.data());
  std::array<io_event, kMostAtOnce> outcomes;
  timespec no_wait{};
  const long count = syscall(SYS_io_getevents, writes_, 0, outcomes.size(), outcomes.data(), &no_wait);
  std::bitset<kMostAtOnce> written;
  for (long i = 0; i < count; ++i) written[outcomes[i].data] = outcomes[i].res >= 0;
  return written;
}

}  // namespace cw::kernel
