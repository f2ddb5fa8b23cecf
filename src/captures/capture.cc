#include "captures/capture.h"

#include <pcap/pcap.h>
#include <stdio_ext.h>
#include <zlib.h>

#include <cerrno>
#include <cstring>
#include <fstream>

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

struct Gzip {
  gzFile file;
  bool* cut_off;
};

ssize_t read_gzip(void* cookie, char* out, size_t size) {
  const auto [file, cut_off] = *static_cast<Gzip*>(cookie);
  const int count = gzread(file, out, size);
  if (count > 0) return count;
  int error = Z_OK;
  gzerror(file, &error);
  *cut_off |= error == Z_BUF_ERROR;
  if (error == Z_OK || error == Z_BUF_ERROR) return 0;
  if (error != Z_ERRNO) errno = EBADMSG;
  return -1;
}

// zlib passes a file that is not gzip through unchanged.
FILE* open_maybe_gzip(const std::string& path, bool& cut_off) {
  gzFile file = gzopen(path.c_str(), "rbe");
  if (file == nullptr) return nullptr;
  gzbuffer(file, kBufferSize / 4);
  const auto close = [](void* cookie) {
    return gzclose(std::unique_ptr<Gzip>(static_cast<Gzip*>(cookie))->file);
  };
  return fopencookie(new Gzip{file, &cut_off}, "r", {.read = read_gzip, .close = close});
}

// libpcap cuts each frame to its file's snap length, which some writers exceed. This returns that field as it
// is stored, and leaves 0 to be read in its place, which stands for the most.
uint32_t hide_snap_size(FILE* file) {
  std::array<uint32_t, 5> header{};
  const size_t size = std::fread(header.data(), 1, sizeof header, file);
  const uint32_t stated = std::exchange(header.back(), 0);
  for (size_t at = size; at > 0; --at)
    std::ungetc(reinterpret_cast<const uint8_t*>(header.data())[at - 1], file);
  return stated;
}

std::string explain(std::string_view pcap_error) {
  return std::string(pcap_error.ends_with(std::strerror(EBADMSG)) ? "its gzip data is corrupt" : pcap_error);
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
    case DLT_NFLOG:
      return packet::Link::kNflog;
    case DLT_DSA_TAG_BRCM:
    case DLT_DSA_TAG_DSA:
    case DLT_DSA_TAG_BRCM_PREPEND:
      return packet::Link::kShortDsa;
    case DLT_DSA_TAG_EDSA:
      return packet::Link::kLongDsa;
    default:
      return packet::Link::kUnknown;
  }
}

void CloseCapture::operator()(pcap* handle) const { pcap_close(handle); }
void CloseCapture::operator()(FILE* file) const { std::fclose(file); }

Result<CaptureReader> CaptureReader::open(const std::string& path, const std::string& name) {
  CaptureReader reader;
  FILE* file = open_maybe_gzip(path, *reader.cut_off_);
  if (file == nullptr) return fail(Code::kIo, "cannot open {}: {}", name, std::strerror(errno));
  reader.name_ = name;
  reader.buffer_ = give_buffer(file);
  if (const Status started = reader.start(file); !started) {
    return fail(Code::kInvalid, "{} is not a pcap or pcapng capture: {}", name,
                explain(started.error().message));
  }
  return reader;
}

// Takes over the file.
Status CaptureReader::start(FILE* file) {
  if (std::ungetc(std::getc(file), file) == PcapngReader::kFirstByte) {
    pcapng_file_.reset(file);
    const Result<int> link_type = pcapng_.emplace(file).start();
    if (!link_type) return link_type.error();
    format_.link_type = *link_type;
    return {};
  }
  const uint32_t stated = hide_snap_size(file);
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  handle_.reset(pcap_fopen_offline_with_tstamp_precision(file, PCAP_TSTAMP_PRECISION_NANO, error.data()));
  if (!handle_) {
    std::fclose(file);
    return Error{Code::kInvalid, error.data()};
  }
  format_ = {pcap_datalink(handle_.get()), pcap_snapshot(handle_.get())};
  if (stated != 0)
    format_.snap_size =
        std::min<uint32_t>(pcap_is_swapped(handle_.get()) ? __builtin_bswap32(stated) : stated, INT_MAX);
  return {};
}

Result<std::optional<CapturedFrame>> CaptureReader::next_of_pcap() {
  pcap_pkthdr* header = nullptr;
  const uint8_t* bytes = nullptr;
  if (const int outcome = pcap_next_ex(handle_.get(), &header, &bytes); outcome != 1) {
    if (std::feof(pcap_file(handle_.get())) == 0) return Error{Code::kInvalid, pcap_geterr(handle_.get())};
    *cut_off_ |= outcome != PCAP_ERROR_BREAK;
    return std::optional<CapturedFrame>();
  }
  // The zeros that a crash leaves may begin inside the frame before.
  if (header->ts.tv_sec == 0 && header->ts.tv_usec == 0 && header->len == 0 && header->caplen == 0)
    return Error{Code::kInvalid, "it has zeros in place of a frame, as after a crash"};
  // libpcap reads pcap's unsigned seconds as signed.
  const int64_t seconds = header->ts.tv_sec + (header->ts.tv_sec < 0 ? kSecondsInPcap : 0);
  return std::optional(
      CapturedFrame{.time = header->ts.tv_usec < 0 ? -1 : seconds * kSecond + header->ts.tv_usec,
                    .bytes = {bytes, header->caplen},
                    .wire_size = header->len,
                    .fills_snap_length = std::cmp_equal(header->caplen, format_.snap_size),
                    .link_type = format_.link_type});
}

Result<std::optional<CapturedFrame>> CaptureReader::next() {
  Result<std::optional<CapturedFrame>> read = pcapng_ ? pcapng_->next() : next_of_pcap();
  if (!read) {
    return fail(Code::kInvalid, "{} is damaged at frame {}: {}", name_, frames_read_ + 1,
                explain(read.error().message));
  }
  if (!*read) return read;
  CapturedFrame& frame = **read;
  if (frames_read_++ == 0) format_.link_type = frame.link_type;
  if (frame.time < 0 || frame.time >= kSecondsInPcap * kSecond)
    return fail(Code::kInvalid, "{}: the time of frame {} is not between 1970 and 2106", name_, frames_read_);
  frame.link = CaptureFormat{frame.link_type}.link();
  format_.needs_pcapng |= frame.link_type != format_.link_type ||
                          (pcapng_ && std::cmp_greater(frame.bytes.size(), format_.snap_size));
  return read;
}

packet::CaptureGaps CaptureReader::gaps() const {
  packet::CaptureGaps gaps = pcapng_ ? pcapng_->gaps() : packet::CaptureGaps();
  gaps.cut_off |= *cut_off_;
  return gaps;
}

Result<CaptureFile> CaptureFile::open(const std::string& path) {
  Result<InputFile> input = InputFile::open(path);
  if (!input) return input.error();
  CaptureFile file;
  file.input_ = std::move(*input);
  return file;
}

Result<CaptureFormat> CaptureFile::format() const {
  Result<CaptureReader> reader = read();
  while (reader) {
    const Result<std::optional<CapturedFrame>> frame = reader->next();
    if (!frame) return frame.error();
    if (!*frame || !reader->is_pcapng()) return reader->format();
  }
  return reader.error();
}

// libpcap writes only the link types that it knows, so the two headers are written here.
Result<CaptureWriter> CaptureWriter::create(const DraftFile& file, const CaptureFormat& format) {
  constexpr uint32_t kNanosecondMagic = 0xa1b23c4d;
  constexpr uint32_t kVersion = 4 << 16 | 2;
  CaptureWriter writer;
  writer.path_ = file.name();
  writer.file_.reset(std::fopen(file.path().c_str(), "wbe"));
  if (!writer.file_) return fail(Code::kIo, "cannot create {}: {}", file.name(), std::strerror(errno));
  writer.buffer_ = give_buffer(writer.file_.get());
  if (format.needs_pcapng) {
    writer.pcapng_.emplace(writer.file_.get());
    return writer;
  }
  const uint32_t header[] = {kNanosecondMagic,
                             kVersion,
                             0,
                             0,
                             static_cast<uint32_t>(format.snap_size),
                             link_type_in_files(format.link_type)};
  std::fwrite(header, sizeof header, 1, writer.file_.get());
  return writer;
}

void CaptureWriter::write(const CapturedFrame& frame) {
  if (pcapng_) return pcapng_->write(frame);
  const uint32_t header[] = {static_cast<uint32_t>(frame.time / kSecond),
                             static_cast<uint32_t>(frame.time % kSecond),
                             static_cast<uint32_t>(frame.bytes.size()), frame.wire_size};
  std::fwrite(header, sizeof header, 1, file_.get());
  if (!frame.bytes.empty()) std::fwrite(frame.bytes.data(), frame.bytes.size(), 1, file_.get());
}

Status CaptureWriter::finish() {
  FILE* file = file_.get();
  if (std::fflush(file) == 0 && std::ferror(file) == 0) return {};
  return fail(Code::kIo, "cannot write {}: {}", path_, std::strerror(errno));
}

}  // namespace cw::io
