#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/verdict.h"
#include "cli/tag.h"

namespace cw::cli {

// The arguments of `chainwitness verify`, as typed.
struct VerifyOptions {
  std::string exit;
  std::string key;
  std::string manifest;
  std::string entry;                   // Empty for none.
  std::vector<std::string> functions;  // "NAME=IN,OUT", in chain order.
  std::vector<std::string> may_drop;
  std::vector<std::string> may_send;
  std::vector<std::string> receivers;
  std::vector<std::string> link_changes;  // "WHAT[,WHAT]".
  std::vector<std::string> allow;         // "NAME=WHAT[,WHAT]".
  bool json = false;
};

struct VerifySummary {
  uint64_t clean = 0;  // These count blocks.
  uint64_t tampered = 0;
  uint64_t intact = 0;
  uint64_t unknown = 0;
  std::vector<std::string> excuses;  // What differed between the captures and was no finding.

  void count(const Verdict& verdict);
  int exit_code() const;
};

using VerdictHandler = std::function<void(std::string_view chain, const Verdict&)>;

// Passes each verdict on as soon as it is final.
Result<VerifySummary> verify_files(const VerifyOptions& options, const VerdictHandler& handle,
                                   const Warn& warn = print_warning);

void add_verify(CLI::App& app);

}  // namespace cw::cli
