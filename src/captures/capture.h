#pragma once

#include <memory>
#include <optional>
#include <string>

#include "captures/input_file.h"
#include "captures/pcapng.h"
#include "os/draft_file.h"

struct pcap;

// Capture files, one frame at a time. Every error names its file.
namespace cw::io {

using packet::CapturedFrame;

struct CaptureFormat {
  int link_type = 1;  // A DLT_ value of libpcap; 1 is Ethernet. In pcapng, that of the first interface.
  int snap_size = 262144;
  bool needs_pcapng = false;  // Frames have several link types, or are longer than readers of pcap allow.

  packet::Link link() const;
};

struct CloseCapture {
  void operator()(pcap* handle) const;
  void operator()(FILE* file) const;
};

// Reads pcap or pcapng, plain or gzip. A file that is cut off ends with its last whole frame.
class CaptureReader : public packet::FrameReader {
 public:
  static Result<CaptureReader> open(const std::string& path) { return open(path, path); }
  static Result<CaptureReader> open(const std::string& path, const std::string& name);

  // Of the frames read so far, and before that of the file's first interface.
  const CaptureFormat& format() const { return format_; }
  uint64_t frames_read() const { return frames_read_; }
  bool is_pcapng() const { return pcapng_.has_value(); }

  Result<std::optional<CapturedFrame>> next() override;
  packet::CaptureGaps gaps() const override;

 private:
  CaptureReader() = default;
  Status start(FILE* file);
  Result<std::optional<CapturedFrame>> next_of_pcap();

  std::string name_;
  std::unique_ptr<char[]> buffer_;
  std::unique_ptr<bool> cut_off_ = std::make_unique<bool>();
  std::unique_ptr<pcap, CloseCapture> handle_;
  std::unique_ptr<FILE, CloseCapture> pcapng_file_;
  std::optional<PcapngReader> pcapng_;
  CaptureFormat format_;
  uint64_t frames_read_ = 0;
};

// A capture that can be read many times.
class CaptureFile {
 public:
  static Result<CaptureFile> open(const std::string& path);

  Result<CaptureReader> read() const { return CaptureReader::open(input_.path, input_.name); }

  // Of all its frames.
  Result<CaptureFormat> format() const;

 private:
  InputFile input_;
};

// Writes nanosecond pcap, or pcapng if the format needs it.
class CaptureWriter {
 public:
  static Result<CaptureWriter> create(const DraftFile& file, const CaptureFormat& format);

  void write(const CapturedFrame& frame);

  // Flushes the file, and reports any write that failed. Call it last.
  Status finish();

 private:
  CaptureWriter() = default;

  std::string path_;
  std::unique_ptr<char[]> buffer_;
  std::unique_ptr<FILE, CloseCapture> file_;
  std::optional<PcapngWriter> pcapng_;
};

}  // namespace cw::io
