// The endpoint that asks a chain's verifier how one block's timing added up.

#include "gateway/tenant/api.h"
#include "gateway/tenant/limits.h"
#include "verifier.pb.h"
#include "verify/service.h"

namespace cw::node {

using namespace tenant;

namespace {

constexpr Nanos kExplainTimeout = kSecond;

Json timing_json(const pb::ExplainAnswer& answer) {
  Json carriers = Json::array();
  for (int i = 0; i < std::min({answer.gap_us_size(), answer.error_us_size(), answer.bits_size()}); ++i) {
    const double bits = std::round(static_cast<double>(answer.bits(i)) * 100) / 100;
    carriers.push_back({{"gap_us", answer.gap_us(i)}, {"error_us", answer.error_us(i)}, {"bits", bits}});
  }
  return {{"period_us", answer.period_us()},
          {"needed_bits", answer.needed_bits()},
          {"carriers", std::move(carriers)}};
}

}  // namespace

Status TenantApi::explain_timing(Call& call) {
  const auto chain = placed_chain(call);
  if (!chain) return chain.error();
  const auto sequence = parse_count(call.request.params.at("sequence"), 0, INT64_MAX);
  if (!sequence) return sequence.error();
  if (Status valid = call.params.status(); !valid) return valid;
  const std::string& verifier = directory_.find_chain(chain->id)->verifier_address();
  if (verifier.empty()) return fail(Code::kNotFound, "chain '{}' has no verifier to ask", chain->name);
  size_t& under_way = explanations_under_way_[call.principal.tenant];
  if (under_way == kReadsAtOnce)
    return fail(Code::kLimit, "a tenant may ask for {} timings at once", kReadsAtOnce);

  ++under_way;
  pb::ExplainRequest request;
  request.set_chain(chain->id);
  request.set_sequence(*sequence);
  cw::call<pb::ExplainAnswer>(
      runtime_, verifier, verify::kExplain, request, kExplainTimeout,
      [&under_way, responder = call.responder](const auto& answer) {
        --under_way;
        if (answer) return respond(*responder, timing_json(*answer));
        if (answer.error().code == Code::kNotFound) return respond(*responder, answer.error());
        respond(*responder, fail(Code::kUnavailable, "the chain's verifier does not answer; try again"));
      });
  return {};
}

}  // namespace cw::node
