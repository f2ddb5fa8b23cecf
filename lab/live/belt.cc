#include "lab/live/belt.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/ether.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <unistd.h>

#include <bit>
#include <cassert>
#include <numeric>
#include <thread>

#include "kernel/clock_offset.h"
#include "kernel/program.h"
#include "kernel/tc_filter.h"
#include "os/clock.h"

asm(".pushsection .rodata\n.balign 8\ncw_belt_begin:\n.incbin \"" CW_BELT_OBJECT
    "\"\ncw_belt_end:\n.popsection");
extern "C" __attribute__((visibility("hidden"))) const uint8_t cw_belt_begin[], cw_belt_end[];

namespace cw::lab {
namespace {

constexpr uint32_t kRingBytes = 32 << 20;
constexpr size_t kReceivedAtOnce = 128 << 10;  // Bytes.
constexpr uint16_t kLastPriority = 0xfff0;

struct __attribute__((packed)) Headers {
  ether_addr to;
  ether_addr from;
  uint16_t type;
  iphdr ip;
  udphdr udp;
};

Error failed_to(std::string_view what) {
  return fail(Code::kIo, "the lab cannot {}: {}", what, std::generic_category().message(errno));
}

io::Descriptor new_ring(uint32_t bytes) {
  return io::Descriptor(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "belt", 0, 0, bytes, nullptr));
}

template <typename Value>
std::shared_ptr<Value[]> shared_array(const bpf_object* object, const char* name) {
  const bpf_map* map = bpf_object__find_map_by_name(object, name);
  return std::static_pointer_cast<Value[]>(
      kernel::map_memory(bpf_map__fd(map), bpf_map__max_entries(map) * sizeof(Value)));
}

uint32_t address_of(const io::Endpoint& endpoint) {
  uint32_t address = 0;
  std::memcpy(&address, endpoint.host().data(), sizeof address);
  return address;
}

// The Internet sum, which is the same in either order of bytes.
uint16_t folded(uint64_t sum) { return (sum - 1) % 0xffff + 1; }

}  // namespace

void Belt::Hand::add(Device by, const io::Endpoint& from, const io::Endpoint& to, uint32_t destination,
                     Bytes datagram) {
  static const ether_addr kMac = *ether_aton(kVethMac);
  assert(sizeof(Headers) + datagram.size() <= belt::kLongestFrame);
  Side& side = sides_[by.far ? 1 : 0];
  if (side.batch->count == belt::kBatch) flush(side);

  Headers headers{kMac, kMac, htons(ETHERTYPE_IP)};
  headers.ip = {.ihl = 5,
                .version = 4,
                .tot_len = htons(sizeof(iphdr) + sizeof(udphdr) + datagram.size()),
                .id = htons(next_id_++),
                .ttl = IPDEFTTL,
                .protocol = IPPROTO_UDP,
                .saddr = address_of(from),
                .daddr = address_of(to)};
  const auto words = std::bit_cast<std::array<uint32_t, 5>>(iphdr(headers.ip));
  headers.ip.check = ~folded(std::accumulate(words.begin(), words.end(), uint64_t{0}));
  headers.udp.source = htons(belt::kFirstPort + destination);
  headers.udp.dest = htons(to.port());
  headers.udp.len = htons(sizeof(udphdr) + datagram.size());
  headers.udp.check =
      folded(uint64_t{headers.ip.saddr} + headers.ip.daddr + htons(IPPROTO_UDP) + headers.udp.len);

  belt::Frame& frame = side.frames[side.batch->count++];
  frame.interface = by.interface;
  frame.size = sizeof headers + datagram.size();
  std::memcpy(frame.bytes, &headers, sizeof headers);
  std::memcpy(frame.bytes + sizeof headers, datagram.data(), datagram.size());
}

void Belt::Hand::flush(Side& side) {
  if (side.batch->count == 0) return;
  constexpr Nanos kLongestTrailer = 2 * kSecond;  // A full backlog drops it.
  for (Nanos limit = kForever;; std::this_thread::sleep_for(std::chrono::microseconds(20))) {
    side.batch->sent = 0;
    sendto(side.socket.sending_fd(), &side.number, sizeof side.number, 0,
           reinterpret_cast<const sockaddr*>(&side.trigger.address), side.trigger.size());
    if (side.batch->sent != belt::kTooSoon) break;
    limit = std::min(limit, io::monotonic_now() + kLongestTrailer);
    if (io::monotonic_now() > limit) side.batch->trailers_through = side.batch->trailers_sent;
  }
  failed_ += std::exchange(side.batch->count, 0) - side.batch->sent;
}

void Belt::Hand::keep_order() {
  for (const Side& side : sides_) side.batch->keeps_order = 1;
}

void Belt::Hand::flush() {
  for (Side& side : sides_) flush(side);
}

int Belt::Hand::on_arrival(void* hand, void* record, size_t /*size*/) {
  Hand& self = *static_cast<Hand*>(hand);
  const auto* arrival = static_cast<const belt::Arrival*>(record);
  const auto* bytes = reinterpret_cast<const uint8_t*>(arrival + 1);
  self.received_.insert(self.received_.end(), bytes, bytes + arrival->size);
  (*self.take_)(arrival->destination, {std::span(self.received_).last(arrival->size),
                                       static_cast<Nanos>(arrival->time) + self.clock_offset_});
  return self.received_.size() < kReceivedAtOnce ? 0 : -EAGAIN;
}

bool Belt::Hand::receive(const Take& take) {
  take_ = &take;
  received_.clear();
  received_.reserve(kReceivedAtOnce + belt::kLongestFrame);  // So that it never moves.
  return ring_buffer__consume(reader_.get()) >= 0;
}

Veth Belt::trigger() { return {"trigger", "192.0.2.0", "192.0.2.1"}; }

Result<std::unique_ptr<Belt>> Belt::lay(const Veths& wires) {
  std::unique_ptr<Belt> belt(new Belt(wires));
  // NOLINTNEXTLINE(clang-analyzer-security.PointerSub): they are the ends of one object.
  belt->object_.reset(bpf_object__open_mem(cw_belt_begin, cw_belt_end - cw_belt_begin, nullptr),
                      bpf_object__close);
  bpf_object* object = belt->object_.get();
  const io::Descriptor pattern = new_ring(getpagesize());
  if (object == nullptr ||
      bpf_map__set_inner_map_fd(bpf_object__find_map_by_name(object, "rings"), pattern.get()) != 0 ||
      bpf_object__load(object) != 0)
    return failed_to("load its kernel program");
  belt->batches_ = shared_array<belt::Batch>(object, "batches");
  belt->frames_ = shared_array<belt::Frame>(object, "frames");
  belt->destinations_ = shared_array<belt::Destination>(object, "destinations");
  if (!belt->batches_ || !belt->frames_ || !belt->destinations_) return failed_to("map its program's memory");
  for (const bool far : {false, true}) {
    const Namespace::Visit visit(far ? wires.far : wires.near);
    const auto interface = static_cast<int>(if_nametoindex(trigger().device.c_str()));
    Status attached = belt->attach("send_batch", {interface, far}, true);
    if (attached) attached = belt->attach("pass_trailer", {interface, far}, false);
    if (!attached) return attached.error();
  }
  return belt;
}

Status Belt::attach(const char* function, Device device, bool sent) {
  const Namespace::Visit visit(device.far ? wires_.far : wires_.near);
  const kernel::TcFilter filter{device.interface, sent ? Point::Direction::kTx : Point::Direction::kRx, 1,
                                kLastPriority};
  const int program = bpf_program__fd(bpf_object__find_program_by_name(object_.get(), function));
  return filter.add_clsact() && filter.attach(program) ? Status() : failed_to("attach its kernel program");
}

Status Belt::listen_at(Device device) { return attach("take_frame", device, false); }

Result<Belt::Hand*> Belt::add_hand() {
  const auto thread = static_cast<uint32_t>(hands_.size());
  if (thread == belt::kMostThreads) return fail(Code::kLimit, "the lab has at most {} threads", thread);
  Hand& hand = hands_.emplace_back();
  for (const bool far : {false, true}) {
    const Namespace::Visit visit(far ? wires_.far : wires_.near);
    auto socket = io::UdpSocket::open("0.0.0.0:0");
    if (!socket) return socket.error();
    const uint32_t number = 2 * thread + (far ? 1 : 0);
    hand.sides_.push_back(
        {std::move(*socket),
         *io::Endpoint::resolve((far ? trigger().near_address : trigger().far_address) + ":9"), number,
         &batches_[number], &frames_[ptrdiff_t{number} * belt::kBatch]});
  }
  hand.clock_offset_ = kernel::clock_offset();
  hand.ring_ = new_ring(kRingBytes);
  const int ring = hand.ring_.get();
  if (bpf_map_update_elem(bpf_object__find_map_fd_by_name(object_.get(), "rings"), &thread, &ring, BPF_ANY) ==
      0)
    hand.reader_.reset(ring_buffer__new(ring, Hand::on_arrival, &hand, nullptr), ring_buffer__free);
  if (!hand.reader_) return failed_to("make a ring");
  return &hand;
}

Result<uint32_t> Belt::add_destination(const Hand& hand) {
  if (next_destination_ == belt::kMostDestinations)
    return fail(Code::kLimit, "a machine has at most {} stages", next_destination_);
  destinations_[next_destination_].thread = hand.sides_.front().number / 2;
  return next_destination_++;
}

uint32_t Belt::lost(uint32_t destination) const {
  return __atomic_load_n(&destinations_[destination].lost, __ATOMIC_ACQUIRE);
}

}  // namespace cw::lab
