#include "control/rollout.h"

namespace cw::control {
namespace {

NodeNames names_of_taps(const pb::Chain& chain) {
  NodeNames names;
  for (const pb::Tap* tap : taps_of(chain)) names.insert(tap->node());
  return names;
}

}  // namespace

std::vector<const pb::Tap*> taps_of(const pb::Chain& chain) {
  std::vector<const pb::Tap*> taps{&chain.tagger()};
  for (const pb::Function& function : chain.functions()) taps.push_back(&function.witness());
  taps.push_back(&chain.exit());
  return taps;
}

NodeNames receivers_only_in(const pb::Chain& chain, const pb::Chain& other) {
  NodeNames names = names_of_taps(chain);
  names.erase(chain.tagger().node());
  for (const pb::Tap* tap : taps_of(other)) names.erase(tap->node());
  return names;
}

NodeNames joining_taps(const pb::ChainRecord& record) {
  return record.has_next() ? receivers_only_in(record.next(), record.chain()) : NodeNames();
}

NodeNames awaited_taps(const pb::ChainRecord& record) {
  if (awaits_departed(record)) return {record.departed().begin(), record.departed().end()};
  if (record.has_next()) return joining_taps(record);
  if (record.chain().removed()) {
    return record.tagger_stopped() ? NodeNames() : NodeNames{record.chain().tagger().node()};
  }
  return names_of_taps(record.chain());
}

NodeNames involved_taps(const pb::ChainRecord& record) {
  NodeNames names = names_of_taps(record.chain());
  if (record.has_next()) names.merge(names_of_taps(record.next()));
  names.insert(record.leaving().begin(), record.leaving().end());
  return names;
}

}  // namespace cw::control
