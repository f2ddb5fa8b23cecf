#include "captures/aligner.h"

#include <gtest/gtest.h>

namespace cw::verify {
namespace {

// A packet that is not known by its digest may match a marker by chance, and move the timeline.
TEST(Aligner, MarkersFarAheadDoNotKeepItFromReadingTheEarlierCapture) {
  constexpr uint64_t kPackets = 100'000;
  constexpr uint32_t kRun = 500;
  const auto digest_of = [](uint64_t number) -> Digest { return number << 32; };
  const auto time_of = [](uint64_t number) { return static_cast<Nanos>(number) * kMillisecond; };
  uint64_t read = 0;
  uint64_t announced = 0;
  const Lookalikes none;
  Aligner aligner(
      [&]() -> std::optional<CapturedPacket> {
        if (read == kPackets) return std::nullopt;
        CapturedPacket packet{.clock = time_of(++read)};
        packet.digested.digest = digest_of(read);
        return packet;
      },
      [&] {
        if (announced == kPackets) return kForever;
        ++announced;
        aligner.add({digest_of(announced), time_of(announced)});
        return time_of(announced);
      },
      none, false, false);
  for (uint64_t last = kRun; last <= kPackets; last += kRun) {
    aligner.add({Landmark::marker_key(tap::marker_of(digest_of(last))), time_of(last),
                 time_of(last - kRun + 1), kRun});
  }
  uint64_t known = 0;
  while (const std::optional<Aligner::Placed> placed = aligner.next())
    known += placed->due && !placed->by_marker;
  EXPECT_EQ(known, kPackets);
}

}  // namespace
}  // namespace cw::verify
