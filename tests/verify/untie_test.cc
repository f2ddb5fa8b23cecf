// The short way with simple ties is held equal to the full one.
#include "verify/recover/untie.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

namespace cw::recover::untie_test {
namespace {

using packet::TieKind;

// Some are identical.
std::vector<Digest> random_digests(std::mt19937_64& random) {
  std::vector<Digest> digests(1 + random() % tap::kMaxRunPackets);
  for (Digest& digest : digests) digest = random() % 10 == 0 ? digests[0] : random() >> 9;
  return digests;
}

TEST(Untie, RanksAreByRisingDigestAndThenByPlace) {
  std::mt19937_64 random(1);
  for (int run = 0; run < 200; ++run) {
    const std::vector<Digest> digests = random_digests(random);
    std::vector<uint32_t> places(digests.size());
    std::iota(places.begin(), places.end(), 0);
    std::ranges::stable_sort(places, {}, [&](uint32_t place) { return digests[place]; });
    ASSERT_EQ(tap::Ties::by_rank(digests), places);
  }
}

TEST(Untie, InPlaceGivesTheSameTracesAndSightings) {
  const packet::FieldCode code(Key{});
  std::mt19937_64 random(2);
  for (int run = 0; run < 200; ++run) {
    const std::vector<Digest> digests = random_digests(random);
    const size_t count = digests.size();
    const auto left = std::make_shared<Trace[]>(count);
    tap::Ties ties;
    for (uint32_t place = 0; place < count; ++place) {
      left[place] = {.digest = digests[place], .envelope = random(), .tag = static_cast<Tag>(random())};
      tap::Edit edit{.kind = random() % 5 == 0 ? TieKind::kSame : TieKind::kChanged,
                     .trailer = random() % 2 == 0};
      for (size_t field = 0; edit.kind == TieKind::kChanged && field < edit.difference.size(); ++field)
        edit.difference[field] =
            static_cast<int>(random() % (field < packet::kSrcPort ? 2 : 0x1ffff)) - 0xffff;
      if (random() % 10 > 0) ties.add(place, edit);
    }
    ties.rank(digests);
    ASSERT_TRUE(are_simple(ties));

    decide::Briefs briefs{.count = count, .packets = left};
    Packets full{.traces = {left.get(), left.get() + count}};
    for (size_t place = 0; place < count; ++place) full.sightings.push_back(briefs[place]);
    untie(ties, code, code, full);
    const auto entered = std::make_shared<Trace[]>(count);
    std::copy_n(left.get(), count, entered.get());
    untie_in_place(ties, code, {entered.get(), count});
    briefs.entered = entered;

    ASSERT_EQ(full.traces.size(), count);
    for (size_t place = 0; place < count; ++place) {
      const auto fields = [](const Trace& each) { return std::tuple(each.digest, each.tag, each.flags); };
      ASSERT_EQ(fields(entered[place]), fields(full.traces[place]));
      ASSERT_EQ(briefs[place].was, full.sightings[place].was);
    }
  }
}

}  // namespace
}  // namespace cw::recover::untie_test
