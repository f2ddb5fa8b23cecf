#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/verdict.h"

// A page is a string of verdicts, each written as its difference from the one before. Batches travel as
// pages and are stored as pages. docs/ledger-format.md gives the bytes.
namespace cw::ledger {

// A page's first byte. Version 1 lacks ranges, alternatives and `dropped_by`, and is still read.
inline constexpr uint8_t kPageVersion = 2;

// What the next verdict of a page is compared with.
struct PageContext {
  LogId log = 0;
  uint64_t flow = 0;
  uint64_t block = 0;
  uint64_t first_time_us = 0;
  uint32_t settings_version = 0;
  std::string dropped_by;  // Of the last verdict that had policy drops.
};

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
  uint8_t version() const { return version_; }  // kPageVersion if the page is empty.
  const PageContext& context() const { return context_; }

 private:
  void read_rare_parts(Verdict& verdict);

  Reader in_;
  uint8_t version_ = kPageVersion;
  PageContext context_;
};

std::string encode_page(std::span<const Verdict> verdicts);
std::string encode_page(std::span<const Verdict> verdicts, PageContext& context);  // Which it moves on.
Result<std::vector<Verdict>> decode_page(std::string_view page);

}  // namespace cw::ledger
