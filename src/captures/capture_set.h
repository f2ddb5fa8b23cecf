#pragma once

#include <map>

#include "captures/driver.h"
#include "captures/entry_seal.h"
#include "captures/reconciler.h"

namespace cw::verify {

// The capture files of one chain. It surveys them, and then gives each as packets that the verifier can
// compare.
class CaptureSet {
 public:
  // Manifests from before the seal have none.
  CaptureSet(const Key& key, Identity identity, std::optional<EntrySeal> seal)
      : digester_(key), identity_(identity), seal_(seal) {}
  CaptureSet(const CaptureSet&) = delete;
  CaptureSet& operator=(const CaptureSet&) = delete;

  // Fill it in before open().
  Declared& declared() { return declared_; }

  // Fills in the recording's entry and captures, which this must outlive. `captures` are as in Recording.
  // Fails, naming the cause, if two of them were made in ways that cannot be compared.
  Status open(const std::optional<CaptureInput>& entry, std::vector<CaptureInput> captures,
              Recording& recording);

  // Has the first link compared with the manifest's lists of envelopes. Call it after open() with no entry.
  // `manifest` is a second reading of the recording's.
  void check_envelopes(Stream<ManifestRun> manifest, Recording& recording);

  // What the captures lack, in words for the user.
  const std::vector<std::string>& warnings() const { return warnings_; }

  // What differed between the captures and was no finding, in words. Call it once they have been read.
  std::vector<std::string> excuses() const;

 private:
  Result<const Survey*> survey(CaptureInput& input);
  Result<Stream<CapturedPacket>> as_they_are(const CaptureInput& input);
  bool a_link_may_change(const CaptureInput& first, const std::vector<CaptureInput>& captures) const;
  LinkHabits read_first(const CaptureInput& first, const std::vector<CaptureInput>& captures, size_t compared,
                        const pb::Chain& chain);
  Status open_streams(const CaptureInput& first, const std::vector<CaptureInput>& captures, size_t compared,
                      Recording& recording);
  Status survey_all(CaptureInput& first, std::vector<CaptureInput>& captures, size_t& compared);
  Result<FrameSource> dissected(const CaptureInput& input, std::shared_ptr<Doubles> doubles, size_t point);
  Result<Stream<CapturedPacket>> reconciled(const CaptureInput& input, const Survey& reference,
                                            Reconciler::Place place);

  packet::Digester digester_;
  Identity identity_;
  std::optional<EntrySeal> seal_;
  Declared declared_;
  std::map<std::string, Survey> surveys_;       // By name.
  std::map<std::string, CaptureInput> inputs_;  // The same, as their surveys left them.
  std::vector<std::string> names_;              // By point, as Originals numbers them.
  std::optional<Originals> originals_;
  CaptureInput first_;  // The entry, or else the first capture.
  std::optional<EnvelopeCheck> envelopes_;
  std::deque<Reconciler> reconcilers_;
  bool has_entry_ = false;
  Permissions allowed_ = 0;  // To any function.
  Status status_;            // The first error in reading a FrameSource.
  std::vector<std::string> warnings_;
};

std::string cut_off_warning(std::string_view name, uint64_t frames);

}  // namespace cw::verify
