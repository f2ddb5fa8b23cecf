#include "base/key.h"

#include <gmock/gmock.h>

namespace cw {
namespace {

TEST(Key, NewKeysDiffer) { EXPECT_FALSE(Key::generate() == Key::generate()); }

TEST(Key, HexMayHaveAByteOrderMarkAndCrlf) {
  const Key key = Key::generate();
  EXPECT_TRUE(*Key::from_hex("\xEF\xBB\xBF" + key.to_hex() + "\r\n") == key);
}

TEST(Key, ErrorDoesNotQuoteANearlyRightKey) {
  const std::string hex = Key::generate().to_hex();
  for (const std::string& text : {hex + "00", hex.substr(1), "x" + hex.substr(1)}) {
    const Result<Key> key = Key::from_hex(text);
    ASSERT_FALSE(key);
    EXPECT_THAT(key.error().message, testing::Not(testing::HasSubstr(hex.substr(1, 8))));
  }
}

// Nodes of different versions must derive the same keys. The value is from Python's hashlib.blake2b.
TEST(Key, DerivationIsKeyedBlake2b) {
  EXPECT_EQ(Key().derive("label").to_hex(),
            "5f3da5bb6b1911d7ba6279b669913a255e6da457d253a2dab7b12fb50f193580");
}

}  // namespace
}  // namespace cw
