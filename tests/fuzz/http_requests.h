#pragma once

#include <string>
#include <string_view>
#include <vector>

// What any stranger can send to a node: the bytes of an HTTP request, which are read and then routed.
namespace cw::test {

std::vector<std::string> http_request_seeds();

// The first byte gives the size of the pieces in which the rest arrives.
bool run_http_request(std::string_view input);

}  // namespace cw::test
