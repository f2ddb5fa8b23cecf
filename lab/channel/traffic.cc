#include "lab/channel/traffic.h"

#include "captures/capture.h"
#include "captures/steady_clock.h"
#include "packet/bytes.h"

namespace cw::lab::channel {

packet::Digested made_up_packet(uint64_t connection, uint64_t random_bits) {
  packet::Digested packet{
      .digest = random_bits & kDigestMask,
      .tag = static_cast<Tag>(scramble(connection)),
      .connection = {.src_port = 1024, .dest_port = 53, .proto = packet::kUdp, .family = 4}};
  packet::store<uint32_t>(packet.connection.src.data(), connection);
  packet::store<uint32_t>(packet.connection.dest.data(), connection >> 32);
  return packet;
}

Traffic steady_traffic(double rate, size_t connections, uint64_t seed) {
  constexpr double kSenderJitter = 0.01;  // Of a gap.
  return [=, random = Random(seed), sent = uint64_t{0}]() mutable {
    const auto time = static_cast<Nanos>((sent + kSenderJitter * random.uniform()) / rate * kSecond);
    return Arrival{time, made_up_packet(sent++ % connections, random.bits())};
  };
}

Traffic query_traffic(double rate, uint64_t seed) {
  return [=, random = Random(seed), time = Nanos{0}, sent = uint64_t{0}]() mutable {
    time += static_cast<Nanos>(random.exponential(kSecond / rate));
    return Arrival{time, made_up_packet(sent++, random.bits())};
  };
}

Traffic mixed_traffic(double rate, uint64_t seed, const Shares& shares) {
  return [mix = Mix(rate, seed, shares), random = Random(seed)]() mutable -> std::optional<Arrival> {
    if (mix.next_time() == kForever) return std::nullopt;
    const Offer offer = mix.next();
    const uint64_t connection =
        scramble(uint64_t{offer.src} << 32 | offer.dest, uint64_t{offer.src_port} << 16 | offer.dest_port);
    return Arrival{offer.time, made_up_packet(connection, random.bits())};
  };
}

Traffic with_flood(Traffic traffic, double rate, Nanos every, uint64_t seed) {
  Traffic flood = query_traffic(rate, scramble(seed, 5));
  std::optional<Arrival> next = traffic();
  return [=, next_of_flood = flood()]() mutable {
    while (every > 0 && next_of_flood->time / every % 2 == 0) next_of_flood = flood();
    if (!next || next->time <= next_of_flood->time) return std::exchange(next, traffic());
    next_of_flood->blocked = true;
    next_of_flood->packet.tag = ~next_of_flood->packet.tag;
    return std::exchange(next_of_flood, flood());
  };
}

Result<Recorded> read_recorded(const std::string& path) {
  Result<io::CaptureReader> reader = io::CaptureReader::open(path);
  if (!reader) return reader.error();
  const packet::Digester digester(Key{});
  verify::SteadyClock clock;
  std::vector<Arrival> packets;
  for (;;) {
    const Result<std::optional<io::CapturedFrame>> frame = reader->next();
    if (!frame) return frame.error();
    if (!*frame) break;
    packets.push_back({clock.read((*frame)->time), digester.digest((*frame)->bytes, (*frame)->link)});
  }
  if (packets.empty()) return fail(Code::kInvalid, "{} holds no packets", path);
  const Nanos start = packets.front().time;
  for (Arrival& arrival : packets) arrival.time -= start;
  return std::make_shared<const std::vector<Arrival>>(std::move(packets));
}

Traffic recorded_traffic(Recorded packets, uint64_t seed) {
  return [packets = std::move(packets), seed, next = size_t{0}]() mutable -> std::optional<Arrival> {
    if (next == packets->size()) return std::nullopt;
    Arrival arrival = (*packets)[next++];
    arrival.packet.digest = scramble(arrival.packet.digest, seed) & kDigestMask;
    arrival.packet.tag = scramble(arrival.packet.tag, seed);
    return arrival;
  };
}

}  // namespace cw::lab::channel
