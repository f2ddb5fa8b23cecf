#pragma once

#include "captures/stage.h"
#include "captures/watches.h"

namespace cw::verify {

// Gives a manifest's runs in order, then nothing.
using RunSource = std::function<std::optional<tap::Run>()>;

// The tagger: its manifest, and the capture of what it sent if there is one. The manifest's times are the
// timeline. The capture is tied to it by counting packets, so its own clock does not matter.
class TaggerStage : public Stage {
 public:
  // `entry` may be empty. step() fails if it is not the capture that the manifest describes.
  TaggerStage(Context context, FirstLinkWatch& first_link, LogId log, RunSource manifest, PacketSource entry);

  Status step() override;

 private:
  Status read_entry(const tap::Run& run);

  FirstLinkWatch& first_link_;
  RunSource manifest_;
  PacketSource entry_;
  uint64_t packets_ = 0;
};

}  // namespace cw::verify
