#pragma once

#include <string>

#include "base/edition.h"

// What this program writes in an edition, as lines of text. Each is the same on every run.
namespace cw::golden {

// The protobuf fields, and who may make which call.
std::string sample_fields(Edition edition);

// Taps that are given fixed frames and pulls: their answers, when each frame leaves, and what they hand over.
std::string sample_taps(Edition edition);

// A pull and an answer with every member set.
std::string sample_pulls(Edition edition);

// What a verifier saves of a chain that is tampered with.
std::string sample_checkpoints(Edition edition);

// A log of commands, their answers, the rows that they leave, and for group 0 what nodes are told.
std::string sample_control(Edition edition);
std::string sample_ledger(Edition edition);

// Long bytes are shortened to their start, their size and a hash.
std::string line_of(std::string_view label, std::string_view bytes);

}  // namespace cw::golden
