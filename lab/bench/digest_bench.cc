#include "lab/bench/digest_bench.h"

#include <intel-ipsec-mb.h>
#include <sodium.h>

#include <chrono>

#include "cli/commands.h"
#include "lab/traffic/packet_builder.h"
#include "lab/traffic/random.h"
#include "packet/checksum.h"
#include "packet/digester.h"

namespace cw::lab {
namespace {

constexpr size_t kPackets = 1 << 20;
constexpr int kRepeats = 5;

// What a hash from a library needs around it, for IPv4: the parse, a copy with the fields that honest
// hops change set to zero, the checksums and the tag.
template <typename Hash>
packet::Digested digest_with(Bytes frame, const packet::Digester& tags, Hash hash) {
  const packet::Parsed parsed = packet::parse(frame);
  const Bytes body = parsed.body;
  std::array<uint8_t, 1500> copy;
  std::memcpy(copy.data(), body.data(), body.size());
  copy[1] = copy[8] = copy[10] = copy[11] = copy[parsed.checksum] = copy[parsed.checksum + 1] = 0;
  const uint64_t header = packet::sum_words(body.first(parsed.transport));
  const uint64_t rest = packet::sum_words(body.subspan(parsed.transport)) + packet::sum_pseudo_header(parsed);
  const bool right = packet::fold(header) == packet::kRightSum && packet::fold(rest) == packet::kRightSum;
  return {hash(Bytes(copy).first(body.size())), tags.tag(parsed.connection),
          right ? Health::kHealthy : Health::kSpoilt, parsed.connection};
}

struct Ghash {
  Ghash(IMB_MGR* manager, const Key& key) : prf(key.derive("cipher")) {
    IMB_GHASH_PRE(manager, key.bytes.data(), &powers);
  }

  Digest operator()(IMB_MGR* manager, Bytes body) const {
    packet::Prf::Block inner;
    IMB_GHASH(manager, &powers, body.data(), body.size(), reinterpret_cast<uint8_t*>(&inner), sizeof inner);
    return prf(inner ^ packet::Prf::Block{body.size()}).low;
  }

  gcm_key_data powers{};
  packet::Prf prf;
};

Digest siphash(const Key& key, Bytes body) {
  Digest digest = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&digest), body.data(), body.size(), key.bytes.data());
  return digest;
}

// The best of several passes, each packet on a random chain.
template <typename Work>
double nanos_a_packet(size_t chains, Work work) {
  Random random(1);
  std::vector<uint32_t> order(kPackets);
  for (uint32_t& chain : order) chain = random.below(chains);
  double best = INFINITY;
  for (int pass = 0; pass < kRepeats; ++pass) {
    const auto start = std::chrono::steady_clock::now();
    for (const uint32_t chain : order) {
      const packet::Digested result = work(chain);
      asm volatile("" : : "m"(result));  // So that none of it is optimised away.
    }
    const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - start;
    best = std::min(best, took.count() / kPackets);
  }
  return best;
}

void measure(IMB_MGR* manager, size_t chains) {
  std::vector<Key> keys;
  std::vector<packet::Digester> digesters;
  std::vector<Ghash> ghashes;
  for (size_t chain = 0; chain < chains; ++chain) {
    keys.push_back(Key().derive(std::to_string(chain)));
    digesters.emplace_back(keys.back());
    ghashes.emplace_back(manager, keys.back());
  }
  for (const size_t size : {64, 200, 1400}) {
    PacketSpec spec{.connection = make_connection(packet::kUdp, "192.0.2.7", 1000, "198.51.100.9", 53)};
    const Frame payload(size - frame_size(spec), 0x55);
    spec.payload = payload;
    const Frame frame = build_frame(spec);
    const double ours = nanos_a_packet(chains, [&](size_t chain) { return digesters[chain].digest(frame); });
    const double ghash = nanos_a_packet(chains, [&](size_t chain) {
      return digest_with(frame, digesters[chain], [&](Bytes body) { return ghashes[chain](manager, body); });
    });
    const double sip = nanos_a_packet(chains, [&](size_t chain) {
      return digest_with(frame, digesters[chain], [&](Bytes body) { return siphash(keys[chain], body); });
    });
    fmt::print("{:6} {:6} {:8.1f} {:8.1f} {:8.1f}\n", chains, size, ours, ghash, sip);
  }
}

}  // namespace

void add_digest_bench(CLI::App& bench) {
  cli::on_run(*bench.add_subcommand("digest", "Nanoseconds a packet for the digest and its rivals"),
              []() -> Result<int> {
                const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
                init_mb_mgr_auto(manager.get(), nullptr);
                fmt::print("chains  bytes   digest    GHASH  SipHash\n");
                for (const size_t chains : {1, 10'000}) measure(manager.get(), chains);
                return 0;
              });
}

}  // namespace cw::lab
