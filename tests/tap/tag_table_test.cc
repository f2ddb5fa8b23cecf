#include "tap/tag_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace cw::tap {
namespace {

TEST(TagTable, AgreesWithAMapAsItGrowsAndEmpties) {
  std::mt19937 random(1);
  TagTable<uint32_t> table;
  std::map<Tag, uint32_t> model;
  for (uint32_t step = 0; step < 200'000; ++step) {
    const Tag tag = random() % 20'000;
    const uint32_t* found = table.find(tag);
    ASSERT_EQ(found != nullptr, model.contains(tag));
    ASSERT_TRUE(found == nullptr || *found == model[tag]);

    const bool growing = step / 25'000 % 2 == 0;
    if ((random() % 4 != 0) == growing) {
      if (found == nullptr) model[tag] = table.add(tag, step);
    } else if (!table.empty()) {
      const size_t place = random() % table.size();
      ASSERT_EQ(model.erase(table.tag_at(place)), 1);
      table.remove_at(place);
    }
    ASSERT_EQ(table.size(), model.size());
  }
}

}  // namespace
}  // namespace cw::tap
