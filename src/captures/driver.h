#pragma once

#include <functional>
#include <string>
#include <vector>

#include "captures/aligner.h"
#include "captures/captured_frame.h"
#include "captures/envelope_check.h"
#include "chain.pb.h"
#include "tap/records.h"

// Verifies a chain from a manifest and captures, through the live system's ChainVerifier.
namespace cw::verify {

// Gives a file's records in order, then nothing.
template <typename T>
using Stream = std::function<Result<std::optional<T>>()>;

struct Capture {
  std::string name;  // For errors.
  Stream<CapturedPacket> packets;
  packet::CaptureGaps gaps;
  bool missed_some = false;       // By its gaps, or by the counts on its frames.
  bool times_unsure = false;      // They fall, and no other capture can show whether its clock stepped.
  bool has_tagged_count = false;  // The manifest says that as many frames were tagged.
  bool has_no_surplus = false;    // Or at least as many.
};

struct ManifestRun {
  tap::Run run;
  std::string envelopes;  // See EnvelopeCodec.
};

struct Recording {
  pb::Chain chain;
  LogId log = 0;  // The tagger's.
  Stream<ManifestRun> manifest;
  Stream<CapturedPacket> entry;        // May be empty.
  std::vector<Capture> captures;       // Both sides of each of the chain's functions, and then the exit.
  EnvelopeCheck* envelopes = nullptr;  // Set if there is no entry, and the manifest lists them.
};

// Reads all the inputs side by side, and passes each verdict on as soon as it is final. An error stops
// it before any verdict that rests on the bad input.
Status verify_recording(const Recording& recording, const std::function<void(const Verdict&)>& emit);

}  // namespace cw::verify
