#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "chain.pb.h"

namespace cw {

// What a function may do to packets, as a set of bits. permit/change.h says what each allows.
using Permissions = uint8_t;
inline constexpr Permissions kNat = 1;
inline constexpr Permissions kNormalize = 2;
inline constexpr Permissions kReject = 4;
inline constexpr Permissions kLinkTalk = 8;
inline constexpr Permissions kTrailer = 16;
inline constexpr Permissions kRewrites = kNat | kNormalize;
inline constexpr Permissions kPacketPermissions = kRewrites | kReject;  // Those that concern IP packets.
inline constexpr Permissions kAllPermissions = kPacketPermissions | kLinkTalk | kTrailer;

Result<Permissions> parse_permission(std::string_view name);
std::vector<std::string> permission_names(Permissions permissions);

// Names that are not known give none.
Permissions permissions_of(const pb::Function& function);

// What an option such as "firewall=nat,reject" says.
struct Grant {
  std::string function;
  std::vector<std::string> allow;
};
Result<Grant> parse_grant(std::string_view text);

}  // namespace cw
