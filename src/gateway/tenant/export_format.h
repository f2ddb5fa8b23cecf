#pragma once

#include <array>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/key.h"
#include "base/time.h"

// A signed export: a header, a stretch of one chain's list, and a seal, as one JSON object a line.
// A monthly report is signed in the same way, and is all header. See docs/reference/export.md.
namespace cw::node::tenant {

inline constexpr int kExportFormat = 1;

// The public key, in hex, of the Ed25519 pair that `secret` makes.
std::string signer_of(const Key& secret);

// A hash of all the lines so far.
class ExportHash {
 public:
  // Takes a JSON object's text, and gives the text that ends its line in place of the closing brace.
  std::string link(std::string_view object);
  std::string to_sign() const;

 private:
  std::array<unsigned char, 32> state_{};
};

class ExportWriter {
 public:
  explicit ExportWriter(const Key& secret) : secret_(secret) {}

  // Appends a JSON object as a line.
  void add(std::string_view object, std::string& out);
  std::string seal() const;

 private:
  Key secret_;
  ExportHash hash_;
};

struct ExportSummary {
  nlohmann::json header;
  bool is_report = false;  // Then there is only the header, and shortfalls().
  uint64_t verdicts = 0;
  uint64_t tampered = 0;
  uint64_t unverifiable = 0;
  uint64_t lost_spans = 0;

  // The period's end: as asked, or else as far as the export is whole. Empty if neither is known.
  std::string until() const;

  // Each way in which the export may lack verdicts of its period, in words for a user.
  std::vector<std::string> shortfalls() const;
};

// Gives the next line without its line feed, or returns false at the end.
using LineSource = std::function<bool(std::string& line)>;

// Fails with the first fault, in words for a user. Line ends, a byte-order mark and blank lines do not count.
// With no `signer`, it takes the header's word for who signed, and so shows only that the export is whole.
Result<ExportSummary> check_export(const LineSource& next, const std::optional<std::string>& signer);

}  // namespace cw::node::tenant
