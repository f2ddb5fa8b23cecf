#include "lab/traffic/recording.h"

#include <algorithm>
#include <utility>

#include "captures/capture.h"

namespace cw::lab {
namespace {

constexpr size_t kMaxFrame = 65'000;  // What fits in one UDP datagram.
constexpr size_t kMaxBytes = size_t{2} << 30;

std::vector<uint8_t> as_ethernet(Bytes frame, const packet::Parsed& parsed, packet::Link link) {
  if (link == packet::Link::kEthernet) return {frame.begin(), frame.end()};
  std::vector<uint8_t> ethernet(packet::kEthernetSize + parsed.body.size());
  ethernet[12] = parsed.ether_type >> 8;
  ethernet[13] = parsed.ether_type & 0xff;
  std::ranges::copy(parsed.body, ethernet.begin() + packet::kEthernetSize);
  return ethernet;
}

}  // namespace

Result<std::shared_ptr<const Recording>> read_recording(const std::string& path, Nanos limit,
                                                        Nanos longest_gap) {
  auto reader = io::CaptureReader::open(path);
  if (!reader) return reader.error();
  Recording recording;
  Nanos time = 0;
  size_t bytes = 0;
  for (Nanos previous = kForever;;) {
    const auto next = reader->next();
    if (!next) return next.error();
    if (!*next) break;
    const io::CapturedFrame& frame = **next;
    time += std::clamp<Nanos>(frame.time - std::exchange(previous, frame.time), 0, longest_gap);
    if (time > limit) break;
    if (frame.bytes.size() > kMaxFrame) {
      return fail(Code::kLimit, "{}: frame {} is too long for VXLAN", path, recording.packets.size() + 1);
    }
    bytes += frame.bytes.size();
    if (bytes > kMaxBytes) return fail(Code::kLimit, "{}: over 2 GiB to replay; use --seconds", path);
    const packet::Parsed parsed = packet::parse(frame.bytes, frame.link);
    recording.packets.push_back({time, parsed.connection, as_ethernet(frame.bytes, parsed, frame.link)});
  }
  if (recording.packets.empty()) return fail(Code::kInvalid, "{} holds no packets", path);
  return std::make_shared<const Recording>(std::move(recording));
}

}  // namespace cw::lab
