#include "control/rollout.h"

#include <algorithm>

namespace cw::control {
namespace {

NodeNames names_of_taps(const pb::Chain& chain) {
  NodeNames names;
  for (const pb::Tap* tap : taps_of(chain)) names.insert(tap->node());
  return names;
}

bool forwards(const pb::Tap& tap) { return tap.points().empty(); }

// Taps in the kernel steer nothing.
bool steers(const pb::Chain& chain) {
  return std::ranges::any_of(chain.functions(), forwards, &pb::Function::witness);
}

// For each hop, what is at its upper end and what that sends to.
std::vector<std::vector<std::string>> ends_of_hops(const pb::Chain& chain) {
  std::vector<std::vector<std::string>> hops;
  std::string above = chain.tagger().SerializeAsString();
  for (const pb::Function& function : chain.functions()) {
    const std::string witness = function.witness().SerializeAsString();
    hops.push_back({above, witness});
    hops.push_back({witness, function.address()});
    hops.back().insert(hops.back().end(), function.instances().begin(), function.instances().end());
    above = witness;
  }
  hops.push_back({above, chain.exit().SerializeAsString()});
  return hops;
}

bool awaits_only_exit(const pb::ChainRecord& record) {
  return record.exit_may_learn() != 0 && record.exit_may_learn() == record.next().version();
}

}  // namespace

std::vector<const pb::Tap*> taps_of(const pb::Chain& chain) {
  std::vector<const pb::Tap*> taps{&chain.tagger()};
  for (const pb::Function& function : chain.functions()) taps.push_back(&function.witness());
  taps.push_back(&chain.exit());
  return taps;
}

bool has_inline_tap(const pb::Chain& chain) {
  return forwards(chain.tagger()) || steers(chain) || forwards(chain.exit());
}

NodeNames receivers_only_in(const pb::Chain& chain, const pb::Chain& other) {
  NodeNames names = names_of_taps(chain);
  names.erase(chain.tagger().node());
  for (const pb::Tap* tap : taps_of(other)) names.erase(tap->node());
  return names;
}

NodeNames taps_only_in(const pb::Chain& chain, const pb::Chain& other) {
  NodeNames names = receivers_only_in(chain, other);
  if (forwards(chain.tagger()) && chain.tagger().node() != other.tagger().node())
    names.insert(chain.tagger().node());
  return names;
}

NodeNames moved_taps(const pb::Chain& chain, const pb::Chain& other) {
  NodeNames names;
  const std::vector<const pb::Tap*> others = taps_of(other);
  for (const pb::Tap* tap : taps_of(chain)) {
    const auto same = std::ranges::find(others, tap->node(), &pb::Tap::node);
    if (same == others.end() || !forwards(*tap) || !forwards(**same)) continue;
    const bool direct = !tap->indirect() && !(*same)->indirect();
    if (tap->rpc_address() != (*same)->rpc_address() ||
        (direct && tap->packet_address() != (*same)->packet_address()))
      names.insert(tap->node());
  }
  return names;
}

uint32_t all_hops(const pb::Chain& chain) { return (2U << (2 * chain.functions_size())) - 1; }

uint32_t hops_kept(const pb::Chain& chain, const pb::Chain& before) {
  const auto hops = ends_of_hops(chain);
  const auto earlier = ends_of_hops(before);
  uint32_t kept = 0;
  for (size_t hop = 0; hop < hops.size(); ++hop) {
    const auto same = std::ranges::find(earlier, hops[hop]);
    if (same != earlier.end()) kept |= (before.original_hops() >> (same - earlier.begin()) & 1) << hop;
  }
  return kept;
}

pb::Chain without_those_that_move(pb::Chain chain, const pb::Chain& next) {
  const auto witness = [](const pb::Function& function) { return function.witness().node(); };
  auto& functions = *chain.mutable_functions();
  auto reached = next.functions().begin();
  for (auto function = functions.begin(); function != functions.end();) {
    const auto place = std::ranges::find(next.functions(), witness(*function), witness);
    if (place != next.functions().end() && place < reached) {
      function = functions.erase(function);
      continue;
    }
    if (place != next.functions().end()) reached = place;
    ++function;
  }
  return chain;
}

bool must_leave_first(const pb::ChainRecord& record, const pb::Chain& next) {
  const pb::Chain& chain = record.chain();
  const auto is_leaving = [&](const pb::Function& function) {
    const std::string& witness = function.witness().node();
    return std::ranges::count(record.leaving(), witness) > 0 && !names_of_taps(chain).contains(witness);
  };
  return steers(next) && (std::ranges::any_of(next.functions(), is_leaving) ||
                          without_those_that_move(chain, next).functions_size() < chain.functions_size());
}

NodeNames joining_taps(const pb::ChainRecord& record) {
  if (!record.has_next() || must_leave_first(record, record.next())) return {};
  NodeNames joining = taps_only_in(record.next(), record.chain());
  joining.merge(moved_taps(record.next(), record.chain()));
  return joining;
}

bool exit_must_wait(const pb::ChainRecord& record) {
  const pb::Tap& exit = record.next().exit();
  return joining_taps(record).size() > 1 && forwards(exit) && exit.node() != record.chain().exit().node() &&
         !awaits_only_exit(record);
}

NodeNames awaited_taps(const pb::ChainRecord& record) {
  if (awaits_only_exit(record)) return {record.next().exit().node()};
  if (awaits_departed(record)) return {record.departed().begin(), record.departed().end()};
  if (record.has_next()) {
    if (NodeNames joining = joining_taps(record); !joining.empty()) return joining;
    NodeNames all = names_of_taps(record.chain());
    all.merge(names_of_taps(record.next()));
    return all;
  }
  if (record.chain().removed()) {
    return record.tagger_stopped() ? NodeNames() : NodeNames{record.chain().tagger().node()};
  }
  return names_of_taps(record.chain());
}

void hold_vni(pb::ChainRecord& record, uint32_t vni) {
  NodeNames taps = involved_taps(record);
  taps.insert(record.departed().begin(), record.departed().end());
  pb::ChainRecord::GivenUp& former = *record.add_given_up();
  former.set_vni(vni);
  former.mutable_taps()->Assign(taps.begin(), taps.end());
}

NodeNames involved_taps(const pb::ChainRecord& record) {
  NodeNames names = names_of_taps(record.chain());
  if (record.has_next()) names.merge(names_of_taps(record.next()));
  if (record.has_later()) names.merge(names_of_taps(record.later()));
  names.insert(record.leaving().begin(), record.leaving().end());
  return names;
}

}  // namespace cw::control
