#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/verdict.h"

// A page is a string of verdicts, each written as its difference from the one before. Batches travel as
// pages and are stored as pages.
//
// One byte of version, then verdicts to its end. A difference is from the verdict before it, or from zero for
// the first, as a zigzag varint. Times are microseconds. A text is a varint length and bytes.
//
// Field | Present | Form:
// - flags | always | bits 0-1 the outcome; bits 2-7 say which parts follow
// - log, settings version | bit 2, when either changes | 8 bytes, varint
// - flow, block | always | differences
// - packets | always | varint
// - first time | always | difference
// - last time | always | difference from the first time
// - rare parts | bit 7 | one or two bytes of flags, each followed by its parts: see below
// - policy drops, policy sends | bit 3 | varints
// - reason | bit 4 | a byte: bits 0-4 the reason, 5 intact, 6 open-ended, 7 a text follows that names the tap
// - connection | bit 5 | family, protocol, two addresses, two ports
// - findings | bit 6 | a count; for each a byte (bits 0-1 the kind, 2-4 `explained_by` as nat, normalize and
//   reject, 5 sequels follow, 6 alternatives follow, 7 a connection follows), packets, sequels, place,
//   connection, alternatives
// - alternatives | bit 6 of a finding | a count; for each a byte for the kind, and a place
//
// Bit | In the first byte of the rare parts | In the second:
// - 0 | two varints: the range's blocks before and after | a varint: `trailers`
// - 1 | a text: `dropped_by` | a varint: `link_talk`
// - 2 | a varint: `policy_changes` | the block shows no connection, though its flow has one
// - 3 | `carried_by_neighbour` | each finding ends with a byte that has all of `explained_by`
// - 4 | a varint: the packets that a silent function kept | two bytes: the service of its first packet
// - 5 | two varints: the packets that were kept before the first that passed, and for how many microseconds |
//   two varints: `waited_us`
// - 6 | the same, after the last that passed | the findings are followed by a byte for each: 1 for
//   `congestion`
// - 7 | the second byte follows these parts | `dates_unknown`
//
// `dropped_by` is written only when it changes, and holds for every later verdict that has policy drops.
//
// From edition 6 a verdict may begin with a preface: a byte whose bits 0-1 are both set, as no outcome's are.
// With bit 2 a byte follows for `tagger`, and with bit 3 a zigzag varint for `skew_ms`. Each holds until it
// changes. Bit 4 is `suspect`.
//
// Version 1 has no rare parts and no alternatives.
namespace cw::ledger {

// A page's first byte. Version 1 lacks ranges, alternatives and `dropped_by`, and is still read.
// Version 2 lacks `silenced`, and makes other incidents.
inline constexpr uint8_t kPageVersion = 3;

// Limits on a verdict, above all that a chain of eight functions can give rise to.
inline constexpr size_t kMaxPlaceBytes = 1024;
inline constexpr size_t kMaxPageFindings = 1024;
inline constexpr size_t kMaxAlternatives = 512;  // Of one finding.

// What the next verdict of a page is compared with.
struct PageContext {
  LogId log = 0;
  uint64_t flow = 0;
  uint64_t block = 0;
  uint64_t first_time_us = 0;
  uint32_t settings_version = 0;
  std::string dropped_by;  // Of the last verdict that had policy drops.
  uint8_t tagger = 0;
  int64_t skew_ms = 0;
};

// Takes out what only a preface can hold, for a cluster of edition 5.
void drop_preface(Verdict& verdict);

std::string pack(const PageContext& context);
PageContext unpack_context(std::string_view bytes);  // Of no verdict, if they are empty.

// A stored page stands alone. One that is appended goes on from the last.
class PageWriter {
 public:
  explicit PageWriter(PageContext context = {}) : context_(std::move(context)) {}

  void add(const Verdict& verdict);  // `dropped_by` is kept only beside policy drops.

  size_t count() const { return count_; }
  const std::string& bytes() const { return bytes_; }  // Empty if there are no verdicts.
  const PageContext& context() const { return context_; }

 private:
  std::string bytes_;
  size_t count_ = 0;
  PageContext context_;
};

class PageReader {
 public:
  explicit PageReader(std::string_view page, PageContext context = {});

  // Overwrites `verdict`. Returns false at the end of the page, or where it is malformed.
  bool next(Verdict& verdict);
  bool ok() const { return in_.ok(); }
  // Whether it has left out what passes the limits. Ledgers refuse such a page, but may hold one from before.
  bool cut_down() const { return cut_down_; }
  uint8_t version() const { return version_; }  // kPageVersion if the page is empty.
  const PageContext& context() const { return context_; }

 private:
  std::string_view read_place();
  uint64_t read_preface(Verdict& verdict);
  uint8_t read_rare_parts(Verdict& verdict);
  void read_reason(uint8_t byte, Verdict& verdict);
  void read_others(std::vector<Alternative>& others);
  void read_findings(std::vector<Finding>& findings, bool with_explanations);
  template <typename Item>
  void add_within(size_t limit, std::vector<Item>& items, Item item);

  Reader in_;
  uint8_t version_ = kPageVersion;
  PageContext context_;
  bool cut_down_ = false;
};

std::string encode_page(std::span<const Verdict> verdicts);
std::string encode_page(std::span<const Verdict> verdicts, PageContext& context);  // Which it moves on.
Result<std::vector<Verdict>> decode_page(std::string_view page);

}  // namespace cw::ledger
