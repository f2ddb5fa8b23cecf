#include "base/same_path.h"

#include <google/protobuf/util/message_differencer.h>

#include <utility>

#include "base/permissions.h"

namespace cw {
namespace {

// A permission to drop or send only some packets gives those a leg of their own.
pb::Chain path_of(pb::Chain chain) {
  chain.clear_version();
  chain.clear_changed_at();
  chain.clear_key();
  chain.clear_former_key();
  chain.clear_edition();
  chain.clear_former_edition();
  chain.clear_former_naming_differs();
  chain.clear_flows();
  chain.clear_max_delay_us();
  chain.clear_mac_bits();
  chain.clear_carries();
  chain.clear_removed();
  chain.clear_removed_at();
  chain.clear_removal_made();
  chain.clear_shut();
  chain.clear_remembered();
  chain.clear_egress_address();
  for (pb::Function& function : *chain.mutable_functions()) {
    function.clear_may_drop();
    function.clear_may_send();
    for (const std::string& text : std::exchange(*function.mutable_allow(), {})) {
      const auto allowed = parse_allowance(text);
      if (!allowed || (allowed->permission & (kDrop | kSend)) != 0) function.add_allow(text);
    }
  }
  return chain;
}

}  // namespace

bool goes_on_under(const pb::Chain& before, const pb::Chain& after) {
  if (after.version() == before.version()) return true;
  // Only with a new key do the taps give each packet both its names.
  if (rewrites_fields(before) != rewrites_fields(after) && before.key() == after.key()) return false;
  return google::protobuf::util::MessageDifferencer::Equals(path_of(before), path_of(after));
}

}  // namespace cw
