#include "io/capture.h"

#include <pcap/pcap.h>
#include <stdio_ext.h>
#include <zlib.h>

#include <cerrno>
#include <cstring>

namespace cw::io {
namespace {

constexpr size_t kBufferSize = 256 << 10;
constexpr int64_t kSecondsInPcap = int64_t{1} << 32;

// libpcap makes two small calls for each frame, so the default locking and buffer size would show.
std::unique_ptr<char[]> give_buffer(FILE* file) {
  auto buffer = std::make_unique_for_overwrite<char[]>(kBufferSize);
  setvbuf(file, buffer.get(), _IOFBF, kBufferSize);
  __fsetlocking(file, FSETLOCKING_BYCALLER);
  return buffer;
}

ssize_t read_gzip(void* cookie, char* out, size_t size) {
  auto* file = static_cast<gzFile>(cookie);
  const int count = gzread(file, out, size);
  if (count > 0) return count;
  int error = Z_OK;
  gzerror(file, &error);
  if (error == Z_OK) return 0;
  if (error != Z_ERRNO) errno = EBADMSG;
  return -1;
}

// zlib passes a file that is not gzip through unchanged.
FILE* open_maybe_gzip(const std::string& path) {
  gzFile file = gzopen(path.c_str(), "rbe");
  if (file == nullptr) return nullptr;
  gzbuffer(file, kBufferSize / 4);
  const auto close = [](void* cookie) { return gzclose(static_cast<gzFile>(cookie)); };
  return fopencookie(file, "r", {.read = read_gzip, .close = close});
}

std::string explain(std::string_view pcap_error) {
  return std::string(pcap_error.ends_with(std::strerror(EBADMSG)) ? "its gzip data is truncated or corrupt"
                                                                  : pcap_error);
}

}  // namespace

packet::Link CaptureFormat::link() const {
  switch (link_type) {
    case DLT_EN10MB:
      return packet::Link::kEthernet;
    case DLT_LINUX_SLL:
      return packet::Link::kSll;
    case DLT_LINUX_SLL2:
      return packet::Link::kSll2;
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6:
      return packet::Link::kRawIp;
    case DLT_NULL:
    case DLT_LOOP:
      return packet::Link::kLoopback;
    default:
      return packet::Link::kUnknown;
  }
}

void ClosePcap::operator()(pcap* handle) const { pcap_close(handle); }
void ClosePcap::operator()(pcap_dumper* dumper) const { pcap_dump_close(dumper); }

Result<CaptureReader> CaptureReader::open(const std::string& path) {
  FILE* file = open_maybe_gzip(path);
  if (file == nullptr) return fail(Code::kIo, "cannot open {}: {}", path, std::strerror(errno));
  CaptureReader reader;
  reader.path_ = path;
  reader.buffer_ = give_buffer(file);
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  reader.handle_.reset(
      pcap_fopen_offline_with_tstamp_precision(file, PCAP_TSTAMP_PRECISION_NANO, error.data()));
  if (!reader.handle_) {
    std::fclose(file);
    return fail(Code::kInvalid, "{} is not a pcap or pcapng capture: {}", path, explain(error.data()));
  }
  reader.format_ = {pcap_datalink(reader.handle_.get()), pcap_snapshot(reader.handle_.get())};
  return reader;
}

Result<std::optional<CapturedFrame>> CaptureReader::next() {
  pcap_pkthdr* header = nullptr;
  const uint8_t* bytes = nullptr;
  const int outcome = pcap_next_ex(handle_.get(), &header, &bytes);
  if (outcome == PCAP_ERROR_BREAK) return std::optional<CapturedFrame>();
  ++frames_read_;
  if (outcome != 1) {
    return fail(Code::kInvalid, "{} is damaged at frame {}: {}", path_, frames_read_,
                explain(pcap_geterr(handle_.get())));
  }
  // libpcap reads pcap's unsigned seconds as signed.
  const int64_t seconds = header->ts.tv_sec + (header->ts.tv_sec < 0 ? kSecondsInPcap : 0);
  if (seconds < 0 || seconds >= kSecondsInPcap || header->ts.tv_usec < 0) {
    return fail(Code::kInvalid, "{}: the time of frame {} is not between 1970 and 2106", path_, frames_read_);
  }
  return std::optional(
      CapturedFrame{seconds * kSecond + header->ts.tv_usec, {bytes, header->caplen}, header->len});
}

Result<CaptureWriter> CaptureWriter::create(const std::string& path, const CaptureFormat& format) {
  FILE* file = std::fopen(path.c_str(), "wbe");
  if (file == nullptr) return fail(Code::kIo, "cannot create {}: {}", path, std::strerror(errno));
  CaptureWriter writer;
  writer.path_ = path;
  writer.buffer_ = give_buffer(file);
  const std::unique_ptr<pcap, ClosePcap> handle(
      pcap_open_dead_with_tstamp_precision(format.link_type, format.snap_size, PCAP_TSTAMP_PRECISION_NANO));
  writer.dumper_.reset(pcap_dump_fopen(handle.get(), file));
  if (!writer.dumper_) {
    std::fclose(file);
    return fail(Code::kIo, "cannot write {}: {}", path, pcap_geterr(handle.get()));
  }
  return writer;  // NOLINT(clang-analyzer-unix.Stream): the dumper owns the file.
}

void CaptureWriter::write(const CapturedFrame& frame) {
  const pcap_pkthdr header{.ts = {frame.time / kSecond, frame.time % kSecond},
                           .caplen = static_cast<uint32_t>(frame.bytes.size()),
                           .len = frame.wire_size};
  pcap_dump(reinterpret_cast<u_char*>(dumper_.get()), &header, frame.bytes.data());
}

Status CaptureWriter::finish() {
  if (pcap_dump_flush(dumper_.get()) == 0 && std::ferror(pcap_dump_file(dumper_.get())) == 0) return {};
  return fail(Code::kIo, "cannot write {}: {}", path_, std::strerror(errno));
}

}  // namespace cw::io
