#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "packet/parser.h"

struct pcap;
struct pcap_dumper;

// Capture files, one frame at a time. Every error names its file.
namespace cw::io {

struct CapturedFrame {
  Nanos time = 0;  // Since 1970 on the capture's own clock, which may step or run backwards. Before 2106.
  Bytes bytes;
  uint32_t wire_size = 0;  // More than bytes.size() if the capture cut the frame short.
};

struct CaptureFormat {
  int link_type = 1;  // A DLT_ value of libpcap; 1 is Ethernet.
  int snap_size = 262144;

  packet::Link link() const;
};

struct ClosePcap {
  void operator()(pcap* handle) const;
  void operator()(pcap_dumper* dumper) const;
};

// Reads pcap or pcapng, plain or gzip.
class CaptureReader {
 public:
  static Result<CaptureReader> open(const std::string& path);

  const CaptureFormat& format() const { return format_; }

  // Nothing at the end of the file. The frame's bytes last until the next call.
  Result<std::optional<CapturedFrame>> next();

 private:
  CaptureReader() = default;

  std::string path_;
  std::unique_ptr<char[]> buffer_;
  std::unique_ptr<pcap, ClosePcap> handle_;
  CaptureFormat format_;
  uint64_t frames_read_ = 0;
};

// Writes nanosecond pcap.
class CaptureWriter {
 public:
  static Result<CaptureWriter> create(const std::string& path, const CaptureFormat& format);

  void write(const CapturedFrame& frame);

  // Flushes the file, and reports any write that failed. Call it last.
  Status finish();

 private:
  CaptureWriter() = default;

  std::string path_;
  std::unique_ptr<char[]> buffer_;
  std::unique_ptr<pcap_dumper, ClosePcap> dumper_;
};

}  // namespace cw::io
