#include "captures/capture_set.h"

#include "captures/steady_clock.h"
#include "captures/time_order.h"
#include "verify/layout.h"

namespace cw::verify {
namespace {

using Packets = Stream<CapturedPacket>;
using SharedReader = std::shared_ptr<packet::FrameReader>;

Status check_comparable(const std::string& name, const Survey& survey, const std::string& other_name,
                        const Survey& other) {
  if (survey.frames == 0 || other.frames == 0) return {};
  if (!survey.unknown_link_types.empty() && survey.unknown_link_types != other.unknown_link_types) {
    return fail(Code::kInvalid,
                "{} has link type {}, whose headers are not understood, and {} does not; capture both alike",
                name, *survey.unknown_link_types.begin(), other_name);
  }
  const auto other_has = [&](size_t size) { return other.opaque_sizes.contains(size); };
  if (survey.opaque >= std::min(kHabit, survey.frames / 2 + 1) &&
      std::ranges::none_of(survey.opaque_sizes, other_has)) {
    return fail(Code::kInvalid,
                "{} cuts frames before their innermost IP header ends, and {} does not cut them there; "
                "capture with a larger snap length",
                name, other_name);
  }
  if (const std::optional<std::string_view> form = survey.form_beyond(other)) {
    return fail(Code::kInvalid, "{} holds many {}, and {} holds none; capture both alike", name, *form,
                other_name);
  }
  if (survey.cut_twice >= kHabit && other.cut_twice == 0) {
    return fail(Code::kInvalid,
                "{} holds TCP segments merged on one device and split on another, and {} does not; capture "
                "on one device",
                name, other_name);
  }
  if (survey.has_tunnel_fragments_beyond(other)) {
    return fail(Code::kInvalid,
                "{} holds fragments of a tunnel that {} does not have; capture on the tunnel's own device",
                name, other_name);
  }
  return {};
}

Status check_comparable_with_reference(const std::string& name, const Survey& survey,
                                       const std::string& reference_name, const Survey& reference) {
  if (reference.depths.least_frames() > survey.depths.most_frames()) {
    return fail(Code::kInvalid,
                "{} holds nearly every packet more often than {} does, as a capture on several interfaces "
                "would; tag a capture from one interface",
                reference_name, name);
  }
  const Status ours = check_comparable(name, survey, reference_name, reference);
  return ours ? check_comparable(reference_name, reference, name, survey) : ours;
}

}  // namespace

std::string cut_off_warning(std::string_view name, uint64_t frames) {
  return fmt::format("{} is cut off; it was read as far as frame {}", name, frames);
}

Result<const Survey*> CaptureSet::survey(CaptureInput& input) {
  if (const auto known = surveys_.find(input.name); known != surveys_.end()) {
    input = inputs_.at(input.name);
    return &known->second;
  }
  Result<Survey> made = Survey::of(input, digester_);
  if (!made) return made.error();
  if (made->garbled != 0) {
    return fail(
        Code::kInvalid,
        "{} has {} frames whose VLAN tags the capturing tool has garbled, as libpcap does with `-i any`; "
        "capture on one interface",
        input.name, made->garbled);
  }
  inputs_.emplace(input.name, input);
  if (made->gaps.cut_off) warnings_.push_back(cut_off_warning(input.name, made->frames));
  if (made->lost != 0)
    warnings_.push_back(fmt::format("{} says that it missed {} frames", input.name, made->lost));
  if (made->snapped != 0) {
    warnings_.push_back(fmt::format("{} holds only the start of {} packets, so their blocks cannot be clean",
                                    input.name, made->snapped));
  }
  return &surveys_.emplace(input.name, std::move(*made)).first->second;
}

Result<Packets> CaptureSet::as_they_are(const CaptureInput& input) {
  Result<std::unique_ptr<packet::FrameReader>> opened = input.open();
  if (!opened) return opened.error();
  const Survey& survey = surveys_.at(input.name);
  return Packets(
      [this, &survey, reader = SharedReader(std::move(*opened)),
       identify = Identifier(digester_, identity_)]() mutable -> Result<std::optional<CapturedPacket>> {
        const Result<std::optional<packet::CapturedFrame>> read = reader->next();
        if (!read) return read.error();
        if (!*read) return {};
        CapturedPacket packet{
            .digested = identify(**read), .clock = (*read)->time, .lost_before = (*read)->lost_before};
        const bool rewrites = (allowed_ & kRewrites) != 0;
        if (has_entry_ && survey.snapped == 0 && !rewrites) return std::optional(packet);
        const Dissected frame(**read, digester_);
        if (rewrites) packet.fixed_contents = fixed_contents(frame, allowed_, digester_);
        // Without an entry there is only the MAC, which ends at the IP length.
        packet.doubtful =
            frame.snapped || (!has_entry_ && frame.tail != 0 && (frame.partial || !survey.has_trailers()));
        packet.killed = !has_entry_ && survey.offloads.is_killed(frame);
        if (!has_entry_) packet.envelope = std::make_shared<Uncovered>(Uncovered::of(frame, true));
        return std::optional(packet);
      });
}

Result<FrameSource> CaptureSet::dissected(const CaptureInput& input, std::shared_ptr<Doubles> doubles,
                                          size_t point) {
  Result<std::unique_ptr<packet::FrameReader>> opened = input.open();
  if (!opened) return opened.error();
  return FrameSource([this, point, doubles = std::move(doubles), reader = SharedReader(std::move(*opened)),
                      identify = Identifier(digester_, identity_), clock = SteadyClock()]() mutable {
    std::optional<Dissected> frame;
    for (uint64_t lost = 0; status_; lost = frame->lost_before) {
      const Result<std::optional<packet::CapturedFrame>> read = reader->next();
      if (!read) status_ = read.error();
      if (!read || !*read) break;
      frame.emplace(**read, digester_);
      frame->clock = clock.read(frame->clock);
      frame->lost_before += lost;
      if (doubles && doubles->is_second_sighting(*frame)) {
        originals_->excuses.add(0, point, "been seen again, as on a second interface");
        continue;
      }
      frame->identity = identify(**read);
      return frame;
    }
    return std::optional<Dissected>();
  });
}

Result<Packets> CaptureSet::reconciled(const CaptureInput& input, const Survey& reference,
                                       Reconciler::Place place) {
  const Survey& own = surveys_.at(input.name);
  // Where the reference has second sightings too, they are packets of the manifest.
  const bool may_fold = reference.depths.least_frames() == 1;
  // A stream of copies that pauses now and then has runs of equal frames too, but so has the reference.
  const bool has_more =
      2 * own.frames >= 3 * reference.frames || 2 * reference.depths.lone_frames() >= own.depths.runs();
  const bool unnamed = may_fold && has_more && own.depths.least_frames() > own.depths.usual();
  if (unnamed) {
    warnings_.push_back(fmt::format(
        "{} holds each packet several times and does not say from which interface, so no block can be clean; "
        "{}",
        input.name, own.cooked_v1 ? "capture with -y LINUX_SLL2" : "mirror one direction of one port"));
  }
  const bool folds = unnamed || (may_fold && own.depths.any_doubled());
  Result<FrameSource> frames =
      dissected(input, folds ? std::make_shared<Doubles>(own.depths, unnamed) : nullptr, place.point);
  if (!frames) return frames.error();
  for (Reconciler& earlier : reconcilers_) place.earlier.push_back(&earlier);
  Reconciler& reconciler =
      reconcilers_.emplace_back(std::move(place), std::move(*frames), own, reference, *originals_, digester_);
  return Packets([this, unnamed, &reconciler, name = input.name]() -> Result<std::optional<CapturedPacket>> {
    std::optional<CapturedPacket> packet = reconciler.next();
    if (status_ && originals_->overrun) {
      status_ = fail(Code::kLimit,
                     "matching {} with the other captures needs over {} MiB of packets at once, as after a "
                     "long gap; capture them all alike, or verify a part",
                     name, Originals::kMaxBytes >> 20);
    }
    if (!status_) return status_.error();
    if (packet) {
      packet->doubtful |= unnamed;
      packet->of_entry &= has_entry_;
    }
    return packet;
  });
}

Status CaptureSet::survey_all(CaptureInput& first, std::vector<CaptureInput>& captures, size_t& compared) {
  const Result<const Survey*> reference = survey(first);
  if (!reference) return reference.error();
  compared = (*reference)->shortest_snapped;
  for (CaptureInput& input : captures) {
    const Result<const Survey*> own = survey(input);
    if (!own) return own.error();
    if (Status alike = check_comparable_with_reference(input.name, **own, first.name, **reference); !alike)
      return alike;
    compared = std::min(compared, (*own)->shortest_snapped);
  }
  for (const auto& [name, survey] : surveys_) {
    for (const auto& [other_name, other] : surveys_) {
      if (!survey.may_hide_recutting_of(other)) continue;
      return fail(Code::kInvalid,
                  "{} cuts frames inside their TCP or UDP header, and {} has such packets in other sizes, as "
                  "if they were merged or split; capture with a larger snap length",
                  name, other_name);
    }
  }
  return {};
}

Status CaptureSet::open(const std::optional<CaptureInput>& entry, std::vector<CaptureInput> captures,
                        Recording& recording) {
  has_entry_ = entry.has_value();
  for (const pb::Function& function : recording.chain.functions()) allowed_ |= permissions_of(function);
  if (entry && seal_) {
    if (Status sealed = seal_->check(*entry, digester_); !sealed) return sealed;
  }
  CaptureInput first = entry.value_or(captures.front());
  size_t compared = 0;
  if (Status surveyed = survey_all(first, captures, compared); !surveyed) return surveyed;
  if (entry) names_.push_back(entry->name);
  for (const CaptureInput& input : captures) names_.push_back(input.name);
  const Survey& reference = surveys_.at(first.name);
  // No clock steps back time after time.
  if (!entry && reference.falls >= kHabit) first = sorted(first, reference);
  first_ = first;

  const bool needs_habits = a_link_may_change(first, captures);
  LinkHabits habits;
  if (needs_habits) habits = read_first(first, captures, compared, recording.chain);
  Status opened = open_streams(first, captures, compared, recording);
  if (opened && needs_habits) originals_->link_habits = std::move(habits);
  return opened;
}

void CaptureSet::check_envelopes(Stream<ManifestRun> manifest, Recording& recording) {
  Recording trial{.chain = recording.chain,
                  .log = recording.log,
                  .manifest = std::move(manifest),
                  .captures = {recording.captures.front()}};
  trial.chain.clear_functions();
  // An error only ends the count: the reading that asked for it meets that error too.
  recording.envelopes = &envelopes_.emplace([this, trial]() mutable {
    EnvelopeCheck counter;
    if (Result<Packets> packets = as_they_are(first_)) {
      trial.captures.front().packets = std::move(*packets);
      trial.envelopes = &counter;
      std::ignore = verify_recording(trial, [](const Verdict&) {});
    }
    LinkHabits habits = counter.take_habits();
    habits.declare(declared_);
    return habits;
  });
}

std::vector<std::string> CaptureSet::excuses() const {
  std::vector<std::string> sentences = originals_->excuses.describe(names_);
  if (envelopes_) {
    const std::vector<std::string> first = envelopes_->excuses().describe({"the tagger", names_.front()});
    sentences.insert(sentences.begin(), first.begin(), first.end());
  } else if (!has_entry_) {
    sentences.insert(sentences.begin(), fmt::format("from the tagger to {}, link headers, TTLs, marks and "
                                                    "trailers were not compared, for lack of --entry",
                                                    names_.front()));
  }
  return sentences;
}

bool CaptureSet::a_link_may_change(const CaptureInput& first,
                                   const std::vector<CaptureInput>& captures) const {
  const auto sum = [&](const CaptureInput& input) { return surveys_.at(input.name).uncovered_sum; };
  for (size_t i = 0; i < captures.size(); i += 2) {
    if (sum(i == 0 ? first : captures[i - 1]) != sum(captures[i])) return true;
  }
  return false;
}

// Habits are of the whole capture, so this reconciles all of it once beforehand.
// An error only ends the count: the second reading meets it again.
LinkHabits CaptureSet::read_first(const CaptureInput& first, const std::vector<CaptureInput>& captures,
                                  size_t compared, const pb::Chain& chain) {
  const size_t warnings = warnings_.size();
  Recording trial;
  trial.chain = chain;
  LinkHabits habits;
  if (open_streams(first, captures, compared, trial)) {
    std::vector<Reconciler*> unended;
    unended.reserve(reconcilers_.size());
    for (Reconciler& reconciler : reconcilers_) unended.push_back(&reconciler);
    while (!unended.empty() && status_ && !originals_->overrun) {
      const auto slowest = std::ranges::min_element(unended, {}, &Reconciler::given_through);
      if (!(*slowest)->next()) unended.erase(slowest);
    }
    habits = std::move(originals_->link_habits);
    habits.read_again();
    habits.declare(declared_);
  }
  reconcilers_.clear();
  originals_.reset();
  warnings_.resize(warnings);
  status_ = {};
  return habits;
}

Status CaptureSet::open_streams(const CaptureInput& first, const std::vector<CaptureInput>& captures,
                                size_t compared, Recording& recording) {
  const Survey& reference = surveys_.at(first.name);
  Result<FrameSource> originals = dissected(first, nullptr, 0);
  Result<Packets> packets = as_they_are(first);
  if (!originals || !packets) return originals ? packets.error() : originals.error();
  const Layout layout(recording.chain);
  const size_t skipped = has_entry_ ? 0 : 1;
  originals_.emplace(std::move(*originals), captures.size() - skipped, compared, digester_);
  if (has_entry_) recording.entry = *packets;
  for (size_t i = 0; i < captures.size(); ++i) {
    const Survey& own = surveys_.at(captures[i].name);
    if (i >= skipped) {
      const Result<CaptureInput> ordered = in_true_order(captures[i], own, first, compared, digester_);
      if (!ordered) return ordered.error();
      const pb::Function& function =
          i % 2 == 1 ? recording.chain.functions(i / 2) : pb::Function::default_instance();
      const bool is_exit = i + 1 == captures.size();
      std::vector<const Survey*> talkers;
      for (size_t output = (i + 1) | 1; output < captures.size(); output += 2) {
        const pb::Function& later = recording.chain.functions(output / 2);
        if (later.may_send() || (permissions_of(later) & kLinkTalk) != 0)
          talkers.push_back(&surveys_.at(captures[output].name));
      }
      packets = reconciled(
          *ordered, reference,
          {.point = i + 1 - skipped,
           .after_function = i % 2 == 1,
           .before_change =
               i % 2 == 0 && !is_exit && (permissions_of(recording.chain.functions(i / 2)) & kRewrites) != 0,
           .is_exit = is_exit,
           .may_drop = function.may_drop(),
           .may_send = function.may_send(),
           .allowed = static_cast<Permissions>(permissions_of(function) & (kPacketPermissions | kFlush)),
           .extras = static_cast<Permissions>(permissions_of(function) & (kLinkTalk | kTrailer | kRetag)),
           .behind_nat = layout.is_behind_nat(i + 1),
           .of_chain = allowed_,
           .next = is_exit ? nullptr : &surveys_.at(captures[i + 1].name),
           .exit = &surveys_.at(captures.back().name),
           .talkers = std::move(talkers)});
      if (!packets) return packets.error();
    }
    recording.captures.push_back(
        {captures[i].name, std::move(*packets), own.gaps, own.lost != 0 || own.gaps.cut_off,
         i < skipped && own.disorder > SteadyClock::kMaxDisorder, seal_ && seal_->frames == own.frames,
         seal_ && seal_->frames >= own.frames});
  }
  return {};
}

}  // namespace cw::verify
