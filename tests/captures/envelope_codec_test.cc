#include "captures/envelope_codec.h"

#include <gtest/gtest.h>

namespace cw::verify {
namespace {

Enveloped numbered(uint32_t number) {
  Uncovered envelope{.labels = 7, .sender = number, .receiver = UINT32_MAX};
  envelope.values[Uncovered::kTtl] = number % 3;
  if (number % 2 == 0) {
    envelope.values[Uncovered::kHeaders] = 0;
    envelope.rests = {Uncovered::Rest{0, number, 4}, Uncovered::Rest{std::nullopt, 9, 0}};
  }
  return {0, std::make_shared<Uncovered>(envelope)};
}

TEST(EnvelopeCodec, ReadsWhatItWrotePastItsTablesSize) {
  EnvelopeCodec writer;
  EnvelopeCodec reader;
  for (uint32_t round = 0; round < 3; ++round) {
    std::vector<Enveloped> packets(30'000);
    for (uint32_t i = 0; i < packets.size(); ++i) packets[i] = numbered(i % 5 < 2 ? 1 : i + round);
    auto next = packets.begin();
    EXPECT_TRUE(reader.read(writer.write(packets), packets.size(),
                            [&](const Uncovered& envelope) { ASSERT_EQ(envelope, *next++->envelope); }));
    EXPECT_EQ(next, packets.end());
  }
}

TEST(EnvelopeCodec, RefusesAListOfAnotherLengthOrWithAnUnknownRow) {
  const std::string list = EnvelopeCodec().write(std::vector(3, numbered(1)));
  EXPECT_TRUE(EnvelopeCodec().read(list, 3, {}));
  EXPECT_FALSE(EnvelopeCodec().read(list, 2, {}));
  EXPECT_FALSE(EnvelopeCodec().read(list, 4, {}));
  EXPECT_FALSE(EnvelopeCodec().read(list.substr(0, list.size() - 1), 3, {}));
  EXPECT_FALSE(EnvelopeCodec().read("\1\3", 3, {}));
}

}  // namespace
}  // namespace cw::verify
