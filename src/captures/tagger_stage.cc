#include "captures/tagger_stage.h"

#include <algorithm>

#include "captures/entry_seal.h"
#include "captures/steady_clock.h"
#include "tap/answer_check.h"

namespace cw::verify {
namespace {

// A manifest is not authenticated, and the verifier expects its runs to be a tagger's.
bool could_be_from_a_tagger(const tap::Run& run, Nanos earliest) {
  return tap::could_be_logged(run, tap::Role::kTagger, tap::Side::kIn, 0, SteadyClock::kLatest + kSecond) &&
         run.first >= earliest && (earliest < 0 || run.first <= earliest + 2 * SteadyClock::kMaxGap) &&
         run.last - run.first <= tap::kMaxRunTime;
}

}  // namespace

TaggerStage::TaggerStage(Context context, FirstLinkWatch& first_link, LogId log, RunSource manifest,
                         PacketSource entry)
    : Stage(std::move(context), tap::Role::kTagger),
      first_link_(first_link),
      manifest_(std::move(manifest)),
      entry_(std::move(entry)) {
  verifier_.start(point_, {.log = log, .settings_version = kSettingsVersion, .since = kLongAgo}, 0, 0);
}

Status TaggerStage::step() {
  std::optional<tap::Run> run = manifest_();
  if (!run) {
    end_input();
    if (entry_ && entry_()) return wrong_entry(fmt::format("it has more than {} frames", packets_));
    return {};
  }
  if (!could_be_from_a_tagger(*run, covered_)) {
    return fail(Code::kInvalid, "the manifest is damaged: it has a run that no tagger could have written");
  }
  doubts_.begin_run(run->manifest);
  if (entry_) {
    if (Status read = read_entry(*run); !read) return read;
  } else if (run->count != 0) {
    first_link_.sent(*run);
    announce_({Landmark::marker_key(run->manifest.marker), run->last, run->first, run->count});
  }
  doubts_.end_run(run->manifest);
  covered_ = run->last;
  verifier_.add(point_, std::move(*run), 0, 0);
  verifier_.progress(point_, covered_ - 1, 0);
  return {};
}

Status TaggerStage::read_entry(const tap::Run& run) {
  Nanos offset = 0;
  for (uint32_t i = 0; i < run.count; ++i, ++packets_) {
    const std::optional<CapturedPacket> packet = entry_();
    if (!packet) return wrong_entry(fmt::format("it ends early, after {} frames", packets_));
    const packet::Digested& digested = packet->digested;
    if (i == 0) offset = run.first - packet->clock;
    if (i + 1 == run.count && tap::marker_of(digested.digest) != run.manifest.marker) {
      return wrong_entry(fmt::format("it differs at or before frame {}", packets_ + 1));
    }
    const Nanos time = std::min(packet->clock + offset, run.last);
    log_.add(digested.at(time), digested.connection);
    lookalikes_.add(digested.digest, packet->fixed_contents, time);
    note_passage({digested.digest, digested.tag, {time, time}, time, packet->clock});
    announce_({lookalikes_.family_of(digested.digest), time});
    doubts_.sent(*packet, time);
  }
  if (run.count == 0) log_.append(run, {});  // Else the log would not number this run.
  log_.close();
  return {};
}

}  // namespace cw::verify
