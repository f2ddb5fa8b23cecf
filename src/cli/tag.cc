#include "cli/tag.h"

#include <filesystem>

#include "base/text.h"
#include "captures/capture.h"
#include "captures/capture_set.h"
#include "captures/steady_clock.h"
#include "cli/commands.h"
#include "cli/manifest_file.h"
#include "cli/tag_index.h"
#include "os/key_file.h"
#include "packet/bytes.h"
#include "tap/tagger_replay.h"
#include "tap/tagger_settings.h"

namespace cw::cli {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kLeastMaxDelay = 100 * kMicrosecond;
constexpr Nanos kMostMaxDelay = 100 * kMillisecond;
constexpr Nanos kMostJitter = 100 * kMillisecond;

struct Frame {
  std::vector<uint8_t> bytes;
  uint32_t wire_size = 0;
  int link_type = 0;
  std::shared_ptr<const verify::Uncovered> envelope;
};

// The files that a run of `tag` writes.
class Outputs : public tap::RunSink {
 public:
  Status create(const TagOptions& options, const io::CaptureFormat& format, const ManifestHeader& header,
                const Key& key) {
    Status status = begin(capture_, options.out, format);
    if (status) status = begin(manifest_, options.manifest, header, key);
    if (status && !options.index.empty()) status = begin(index_, options.index, header.log);
    return status;
  }

  void write(const Frame& frame, Tag tag, Nanos time) {
    unlisted_.push_back({tag, frame.envelope});
    capture_->write(
        {.time = time, .bytes = frame.bytes, .wire_size = frame.wire_size, .link_type = frame.link_type});
  }

  void append(ChainId /*chain*/, tap::Run run, const tap::PackedPackets& packets) override {
    run.sum = 0;  // It serves only the freshness of a live chain.
    logged_ += run.count;
    manifest_->write(run, verify::ends_round(run.manifest) ? list_envelopes() : "");
    if (index_) index_->write(run.manifest, packets.details());
  }

  Status finish() {
    Status status = capture_->finish();
    if (status) status = manifest_->finish();
    if (status && index_) status = index_->finish();
    for (const io::DraftFile& draft : drafts_) {
      if (status) status = draft.publish();
    }
    return status;
  }

 private:
  std::string list_envelopes() {
    const std::span round = std::span(unlisted_).first(std::exchange(logged_, 0));
    sort_as_listed(round);
    std::string list = envelopes_.write(round);
    unlisted_.erase(unlisted_.begin(), unlisted_.begin() + std::ssize(round));
    return list;
  }

  template <typename Writer>
  Status begin(std::optional<Writer>& writer, const std::string& name, const auto&... settings) {
    const Result<io::DraftFile> draft = io::DraftFile::create(name);
    if (!draft) return draft.error();
    Result<Writer> created = Writer::create(drafts_.emplace_back(*draft), settings...);
    if (!created) return created.error();
    writer.emplace(std::move(*created));
    return {};
  }

  std::vector<io::DraftFile> drafts_;
  std::optional<io::CaptureWriter> capture_;
  std::optional<ManifestWriter> manifest_;
  std::optional<IndexWriter> index_;
  verify::EnvelopeCodec envelopes_;
  std::vector<verify::Enveloped> unlisted_;
  size_t logged_ = 0;  // How many of those are in runs.
};

Result<uint32_t> parse_microseconds(std::string_view option, const std::string& text, Nanos least,
                                    Nanos most) {
  const Result<Nanos> value = parse_duration(text);
  if (!value) return fail(Code::kInvalid, "{}: {}", option, value.error().message);
  if (*value < least || *value > most) {
    return fail(Code::kInvalid, "{} must be from {} to {}, not {}", option, format_duration(least),
                format_duration(most), text);
  }
  return *value / kMicrosecond;
}

Result<ManifestHeader> make_header(const TagOptions& options, const Key& key) {
  const Result<uint32_t> max_delay_us =
      parse_microseconds("--max-delay", options.max_delay, kLeastMaxDelay, kMostMaxDelay);
  if (!max_delay_us) return max_delay_us.error();
  const Result<pb::FlowPolicy> policy = tap::parse_flow_policy(options.flows);
  if (!policy) return policy.error();

  ManifestHeader header{.chain = tap::default_chain(1, key),
                        .log = options.log.value_or(packet::load<LogId>(Key::generate().bytes.data()) | 1)};
  header.chain.set_name("capture");
  header.chain.set_flows(*policy);
  header.chain.set_max_delay_us(*max_delay_us);
  return header;
}

bool same_file(const fs::path& a, const fs::path& b) {
  std::error_code ignored;
  if (fs::exists(a, ignored)) return fs::is_regular_file(a, ignored) && fs::equivalent(a, b, ignored);
  const fs::path whole = io::real_path(a);
  return !whole.empty() && whole == io::real_path(b);
}

// Writing an output must not destroy an input, or another output.
Status check_distinct(const TagOptions& options) {
  const std::vector<std::pair<std::string_view, std::string>> files = {{"the input", options.input},
                                                                       {"--key", options.key},
                                                                       {"--out", options.out},
                                                                       {"--manifest", options.manifest},
                                                                       {"--index", options.index}};
  for (auto file = files.begin(); file != files.end(); ++file) {
    for (auto earlier = files.begin(); earlier != file; ++earlier) {
      if (file->second.empty() || !same_file(file->second, earlier->second)) continue;
      return fail(Code::kInvalid, "{} and {} are the same file, {}", earlier->first, file->first,
                  file->second);
    }
  }
  return {};
}

// The output has one snap length at most, so a frame that only its interface's shows to be cut must say so.
uint32_t wire_size_of(const io::CapturedFrame& frame) {
  if (!frame.fills_snap_length || frame.wire_size > frame.bytes.size()) return frame.wire_size;
  const packet::Parsed packet = verify::covered_layer(layers_of(packet::parse(frame.bytes, frame.link)));
  return packet.cut ? frame.bytes.size() + verify::stated_size(packet) - packet.body.size() : frame.wire_size;
}

Status tag_frames(io::CaptureReader& input, const ManifestHeader& header, const Key& key, uint32_t jitter_us,
                  Outputs& outputs) {
  tap::Tagger tagger(outputs, {.tick = 0, .noise_us = tap::noise_with_functions(jitter_us)});
  tap::TaggedChain& chain = tagger.open(header.chain, header.log);
  Nanos offset = 0;  // What the clock has left out of huge gaps. Backward steps stay out.
  tap::TaggerReplay<Frame> replay(tagger, [&](Frame& frame, const packet::Digested& packet, Nanos time) {
    outputs.write(frame, packet.tag, time + offset);
  });

  const packet::Digester digester(key);
  verify::Identifier identify(digester, header.identity);
  verify::SteadyClock clock;
  Nanos now = 0;
  for (;;) {
    const Result<std::optional<io::CapturedFrame>> next = input.next();
    if (!next) return next.error();
    if (!*next) break;
    const io::CapturedFrame& frame = **next;
    now = clock.read(frame.time);
    replay.run_until(now);
    offset = std::max(offset, frame.time - now);
    tagger.set_wall_offset(offset - offset % kMicrosecond);
    const auto envelope = std::make_shared<verify::Uncovered>(verify::Uncovered::of({frame, digester}, true));
    replay.arrive(chain, identify(frame),
                  {{frame.bytes.begin(), frame.bytes.end()}, wire_size_of(frame), frame.link_type, envelope},
                  now);
  }
  tagger.close(chain, std::max(now, replay.drain()));
  return outputs.finish();
}

}  // namespace

void print_warning(std::string_view warning) { fmt::print(stderr, "warning: {}\n", warning); }

verify::CaptureInput input_of(const std::string& name, const io::CaptureFile& file) {
  return {name, [file]() -> Result<std::unique_ptr<packet::FrameReader>> {
            Result<io::CaptureReader> reader = file.read();
            if (!reader) return reader.error();
            return {std::make_unique<io::CaptureReader>(std::move(*reader))};
          }};
}

Status tag(const TagOptions& options, const Warn& warn) {
  if (const Status distinct = check_distinct(options); !distinct) return distinct;
  const Result<uint32_t> jitter_us = parse_microseconds("--jitter", options.jitter, 0, kMostJitter);
  if (!jitter_us) return jitter_us.error();
  const Result<Key> key = io::read_key_file(options.key);
  if (!key) return key.error();
  Result<ManifestHeader> header = make_header(options, *key);
  if (!header) return header.error();
  const Result<io::CaptureFile> file = io::CaptureFile::open(options.input);
  if (!file) return file.error();
  const Result<io::CaptureFormat> format = file->format();
  if (!format) return format.error();
  const Result<verify::EntrySeal> seal =
      verify::EntrySeal::of(input_of(options.input, *file), packet::Digester(*key));
  if (!seal) return seal.error();
  header->seal = *seal;
  Result<io::CaptureReader> input = file->read();
  if (!input) return input.error();

  Outputs outputs;
  if (const Status created = outputs.create(options, *format, *header, *key); !created) return created;
  const Status tagged = tag_frames(*input, *header, *key, *jitter_us, outputs);
  if (tagged && input->gaps().cut_off) warn(verify::cut_off_warning(options.input, input->frames_read()));
  return tagged;
}

void add_tag(CLI::App& app) {
  const auto options = std::make_shared<TagOptions>();
  CLI::App& command = *app.add_subcommand("tag", "Write MACs into the timing of a capture's packets");
  command.add_option("IN", options->input, "A pcap or pcapng file, plain or gzip")->required();
  command.add_option("--key", options->key, "The key file, from keygen")->required();
  command.add_option("--out", options->out, "The tagged capture to write")->required();
  command.add_option("--manifest", options->manifest, "The manifest to write, for verify")->required();
  command.add_option("--index", options->index, "A CSV file to write, with each packet's flow and block");
  command.add_option("--repeatable-log-id", options->log)->group("");  // Hidden: see TagOptions::log.
  command.add_option("--flows", options->flows, "auto, connection or chain")->capture_default_str();
  command.add_option("--max-delay", options->max_delay, "The longest that a packet is held")
      ->capture_default_str();
  command.add_option("--jitter", options->jitter, "The link jitter to plan for")->capture_default_str();
  on_run(command, [options]() -> Result<int> {
    if (const Status tagged = tag(*options); !tagged) return tagged.error();
    return 0;
  });
}

}  // namespace cw::cli
