#pragma once

#include "captures/survey.h"

// A file's times fall where its clock stepped back, and also where files were joined or interfaces were
// written in turns. Only another capture of the same packets can tell which.
namespace cw::verify {

// Reading it fails if sorting needs over 1 GiB.
CaptureInput sorted(const CaptureInput& input, const Survey& survey);

// `input` as it is, or sorted by time if its packets are then in more nearly the order of `reference`.
// Frames are compared by their first `compared` bytes. A file that has both kinds of fall is refused.
Result<CaptureInput> in_true_order(const CaptureInput& input, const Survey& survey,
                                   const CaptureInput& reference, size_t compared,
                                   const packet::Digester& digester);

}  // namespace cw::verify
