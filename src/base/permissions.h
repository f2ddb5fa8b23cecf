#pragma once

#include <string>
#include <vector>

#include "base/selector.h"
#include "chain.pb.h"

namespace cw {

// What a function may do to packets, as a set of bits. permit/change.h says what each allows.
using Permissions = uint16_t;
inline constexpr Permissions kNat = 1;
inline constexpr Permissions kNormalize = 2;
inline constexpr Permissions kReject = 4;
inline constexpr Permissions kLinkTalk = 8;
inline constexpr Permissions kTrailer = 16;
inline constexpr Permissions kFlush = 32;  // With kNat: it may forget a translation at any time.
inline constexpr Permissions kRetag = 64;
inline constexpr Permissions kRewrites = kNat | kNormalize;
inline constexpr Permissions kPacketPermissions = kRewrites | kReject;  // Those that concern IP packets.
inline constexpr Permissions kAllPermissions = kPacketPermissions | kLinkTalk | kTrailer | kFlush | kRetag;
static_assert(kAllPermissions <= UINT8_MAX, "Ties and findings hold them in a byte.");

// `may_drop` and `may_send`, for some packets.
inline constexpr Permissions kDrop = 128;
inline constexpr Permissions kSend = 256;

Result<Permissions> parse_permission(std::string_view name);
std::vector<std::string> permission_names(Permissions permissions);

// An entry of `allow`, such as "nat" or "send tcp port 443".
struct Allowance {
  Permissions permission = 0;  // Or kDrop or kSend, which need a selector.
  std::string selector;        // Empty for all packets.
};
Result<Allowance> parse_allowance(std::string_view text);

// Those of kAllPermissions that it has for any packets. Entries that are not well formed give none.
Permissions permissions_of(const pb::Function& function);

// Whether a function with these may move a packet into or out of what the selector fits.
bool may_change_fit(Permissions allowed, const Selector& selector);

// Whether some function has any of kRewrites. Packets are then named otherwise (packet/field_code.h).
bool rewrites_fields(const pb::Chain& settings);

// None unless the function has this permission for some packets only.
std::vector<std::string> selectors_for(const pb::Function& function, Permissions permission);

// The packets to which a function's permissions do not reach.
class Restrictions {
 public:
  Restrictions() = default;
  explicit Restrictions(const pb::Function& function);

  Permissions denied(const Connection& packet, Traits traits) const;

 private:
  std::vector<std::pair<Permissions, Selection>> scopes_;
};

// What an option such as "firewall=nat,reject" says.
struct Grant {
  std::string function;
  std::vector<std::string> allow;
};
Result<Grant> parse_grant(std::string_view text);

}  // namespace cw
