#include "tap/tagger_settings.h"

#include "timing/mac.h"

namespace cw::tap {

pb::Chain default_chain(ChainId id, const Key& key) {
  pb::Chain chain;
  chain.set_id(id);
  chain.set_version(1);
  chain.set_key(key.to_bytes());
  chain.set_max_delay_us(3000);
  chain.set_mac_bits(timing::kLeastMacBits);
  return chain;
}

Result<pb::FlowPolicy> parse_flow_policy(std::string_view name) {
  if (name == "auto") return pb::FLOWS_AUTO;
  if (name == "connection") return pb::FLOWS_CONNECTION;
  if (name == "chain") return pb::FLOWS_CHAIN;
  return fail(Code::kInvalid, "\"{}\" is not a flow policy; use auto, connection or chain", name);
}

}  // namespace cw::tap
