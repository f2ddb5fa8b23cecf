#pragma once

#include <string>
#include <string_view>
#include <vector>

// What a gateway reads about tenants' own services, and from them. Each input has one part a line.
namespace cw::test {

// A receiver's URL, an entry of the operator's allowance, and a note that is pushed.
std::vector<std::string> push_seeds();
bool run_push(std::string_view input);

// An identity provider's claims, which are signed so as to be read. Then its key set and its ID token.
std::vector<std::string> sign_in_seeds();
bool run_sign_in(std::string_view input);

}  // namespace cw::test
