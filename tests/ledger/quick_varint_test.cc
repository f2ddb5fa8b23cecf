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

TEST(QuickVarint, IsReadAlikeWhateverFollowsIt) {
  for (const uint64_t number : numbers()) {
    for (const std::string& rest : {std::string(), std::string(9, '\0'), std::string(9, '\xff')}) {
      std::string bytes;
      Writer(bytes).varint(number);
      bytes += rest;
      Reader in(bytes);
      Reader plain = in;
      Reader quick = in;
      ASSERT_EQ(take_zigzag(quick), plain.zigzag());
      ASSERT_EQ(take_varint(in), number);
      ASSERT_EQ(in.left(), rest.size());
      ASSERT_TRUE(in.ok());
    }
  }
}

TEST(QuickVarint, ThatNeverEndsFailsItsReader) {
  for (size_t size = 0; size <= 2 * kVarintRoom; ++size) {
    const std::string bytes(size, '\x81');
    Reader in(bytes);
    EXPECT_EQ(take_varint(in), 0);
    EXPECT_FALSE(in.ok());
  }
}

}  // namespace
}  // namespace cw::ledger::quick_varint_test
