#include "captures/identifier.h"

#include <gtest/gtest.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "packet/bytes.h"

namespace cw::verify {
namespace {

// All ARP is one connection. A search through its VLANs for each frame would not end within the tests' limit.
TEST(Identifier, TellsOneConnectionApartInMillionsOfVlanPairs) {
  constexpr uint32_t kPairs = 4'000'000;
  const packet::Digester digester{Key()};
  Identifier identify(digester, Identity::kWrapped);
  std::array<uint8_t, 64> frame{};
  packet::store_be16(&frame[12], 0x88a8);
  packet::store_be16(&frame[16], 0x8100);
  packet::store_be16(&frame[20], 0x0806);
  boost::unordered_flat_set<Tag> tags;
  for (uint32_t pair = 0; pair < kPairs; ++pair) {
    packet::store_be16(&frame[14], 1 + pair / 4000);
    packet::store_be16(&frame[18], 1 + pair % 4000);
    tags.insert(identify({.bytes = frame, .wire_size = frame.size()}).tag);
  }
  EXPECT_GT(tags.size(), kPairs - kPairs / 100);
}

}  // namespace
}  // namespace cw::verify
