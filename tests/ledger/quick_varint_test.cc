#include "ledger/quick_varint.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <vector>

namespace cw::ledger::quick_varint_test {
namespace {

// Of every width, the least, the greatest and some between.
std::vector<uint64_t> numbers() {
  std::mt19937_64 random(1);
  std::vector<uint64_t> all{0};
  for (int shift = 0; shift < 64; ++shift) {
    all.insert(all.end(), {uint64_t{1} << shift, ~uint64_t{0} >> shift});
    for (int each = 0; each < 50; ++each) all.push_back(random() >> shift);
  }
  return all;
}

TEST(QuickVarint, IsPutAsItIsWrittenByteByByte) {
  for (const uint64_t number : numbers()) {
    std::string plain;
    Writer(plain).varint(number);
    std::array<char, kVarintRoom> room{};
    ASSERT_EQ(std::string(room.data(), put_varint(room.data(), number)), plain) << number;
    plain.clear();
    Writer(plain).zigzag(static_cast<int64_t>(number));
    ASSERT_EQ(std::string(room.data(), put_zigzag(room.data(), static_cast<int64_t>(number))), plain)
        << number;
  }
}

}  // namespace
}  // namespace cw::ledger::quick_varint_test
