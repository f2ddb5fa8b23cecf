#pragma once

#include <string>
#include <string_view>
#include <vector>

// A fuzz target that has taps change their answers, in a simulated chain with a real verifier. The input is a
// list of lies.
namespace cw::test {

std::vector<std::string> lies_seeds();

// Returns whether the verifier still saved verdicts for that chain.
bool run_lies(std::string_view input);

}  // namespace cw::test
