#include "kernel/terms.h"

#include <algorithm>

#include "packet/bytes.h"

namespace cw::kernel {
namespace {

uint8_t ends_for(Selector::End end, bool back) {
  if (end == Selector::End::kEither) return Term().ends;
  return (end == Selector::End::kSource) != back ? Term::kSource : Term::kDestination;
}

Term term_for(const Selector::Net& net, bool back) {
  const uint8_t* bytes = net.address.bytes.data();
  const auto word = [bytes](int at) { return __builtin_bswap64(packet::load<uint64_t>(bytes + at)); };
  const auto past = [](int bits) { return bits >= 64 ? 0 : ~uint64_t{0} >> std::max(bits, 0); };
  const uint8_t ends = ends_for(net.end, back);
  if (net.address.family == 4)
    return {{0, word(0) >> 32}, {0, (word(0) | past(net.bits)) >> 32}, Term::kAddress4, ends};
  return {
      {word(0), word(8)}, {word(0) | past(net.bits), word(8) | past(net.bits - 64)}, Term::kAddress6, ends};
}

// Never empty.
std::vector<Term> terms_for(const Selector& selector, bool back) {
  std::vector<Term> terms;
  if (const auto protocol = selector.protocol) terms.push_back({{0, *protocol}, {0, *protocol}});
  if (const auto vlan = selector.vlan) terms.push_back({{0, *vlan}, {0, *vlan}, Term::kVlan});
  for (const auto& [end, first, last] : selector.ports)
    terms.push_back({{0, first}, {0, last}, Term::kPort, ends_for(end, back)});
  for (const Selector::Net& net : selector.nets) terms.push_back(term_for(net, back));
  if (terms.empty()) terms.push_back({{}, {0, UINT8_MAX}});
  terms.back().outcome = selector.excepted ? Term::kExcepts : Term::kSelects;
  terms.back().handshake = selector.handshake;
  return terms;
}

}  // namespace

// Only an exception can have terms that the function may change.
std::optional<Terms> selector_terms(const pb::Chain& settings, Permissions allowed, bool back) {
  std::vector<Term> all;
  bool has_plain = false;
  for (const std::string& text : settings.select()) {
    const Selector selector = *parse_selector(text);
    has_plain |= !selector.excepted;
    std::ranges::copy(terms_for(selector, back), std::back_inserter(all));
    if (selector.excepted && (selector.handshake || may_change_fit(allowed, selector)))
      all.back().outcome = Term::kMayExcept;
  }
  if (all.empty()) return std::nullopt;
  if (!has_plain) all.push_back(terms_for({}, back).front());
  if (all.size() > kMostTerms) return std::nullopt;
  Terms terms{static_cast<__u32>(all.size()), (allowed & kReject) != 0};
  std::ranges::copy(all, terms.terms);
  return terms;
}

}  // namespace cw::kernel
