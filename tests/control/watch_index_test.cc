#include "control/watch_index.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace cw::control {
namespace {

// Few names, so that chains often meet at an interface, in a VLAN or in a tunnel.
pb::Chain chain_at_random(ChainId id, std::mt19937& dice) {
  pb::Chain chain;
  chain.set_id(id);
  chain.set_vni(1 + dice() % 5);
  if (dice() % 4 != 0) chain.add_select(fmt::format("vlan {} net 10.{}.0.0/16", 1 + dice() % 3, dice() % 3));
  for (pb::Tap* tap : {chain.mutable_tagger(), chain.mutable_exit()}) {
    tap->set_node(fmt::format("tap-{}", dice() % 3));
    tap->add_points(
        fmt::format("eth{}:{}{}", dice() % 3, dice() % 2 == 0 ? "rx" : "tx", dice() % 4 == 0 ? "" : ":4789"));
  }
  return chain;
}

TEST(WatchIndex, N1910_FindsJustTheChainsThatASearchOfAllWould) {
  std::mt19937 dice(1);
  WatchIndex index;
  std::map<ChainId, pb::Chain> chains;
  size_t rivals = 0;
  for (int turn = 0; turn < 1000; ++turn) {
    const ChainId id = 1 + dice() % 60;
    if (const auto old = chains.extract(id)) index.remove(old.mapped());
    if (dice() % 3 != 0) index.add(chains[id] = chain_at_random(id, dice));

    std::multimap<Place, ChainId> all;
    for (const auto& [other, chain] : chains) {
      for (const Place& place : places_of(chain)) all.emplace(place, other);
    }
    for (const Place& place : places_of(chain_at_random(0, dice))) {
      std::set<ChainId> searched;
      for (const auto& [held, other] : clashing(all.lower_bound(place.whole()), all.end(), place))
        searched.insert(other);
      std::set<ChainId> found;
      index.find_rivals(place, found);
      ASSERT_EQ(found, searched);
      rivals += found.size();
    }
  }
  EXPECT_GT(rivals, 1000);
}

}  // namespace
}  // namespace cw::control
