#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace cw::control {

// What the cluster keeps in place of a token. Tokens are random, so a plain hash is enough.
std::string hash_token(std::string_view token);
Status check_token_hash(std::string_view hash);

// A new token of 256 bits from the system's generator.
std::string new_token();

}  // namespace cw::control
