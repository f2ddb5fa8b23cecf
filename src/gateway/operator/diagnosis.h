#pragma once

#include <map>
#include <set>

#include "base/result.h"
#include "base/verdict.h"
#include "chain.pb.h"
#include "survey.pb.h"

namespace cw::node {

using Surveys = std::map<std::string, Result<pb::TapSurvey>>;  // By node. It has each of the chain's taps.

// What the verdicts of the same time say.
struct Told {
  std::vector<Finding> findings;
  std::set<std::string> undecided;  // The places whose extra packets may be old ones, and so are no findings.
  bool is_whole = true;
  std::map<std::string, Reason> unjudged;  // Why other packets are of unknown contents, by place.
};

// Names the mistakes in a chain's settings that one spell of traffic shows, each with the lines that mend it.
// A wrong point causes findings all along the chain, so they are read only
// if the points are right.
pb::ChainCheck diagnose(const pb::Chain& chain, const Surveys& surveys, const Told& told);

}  // namespace cw::node
