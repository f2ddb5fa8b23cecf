#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "base/result.h"
#include "base/verdict.h"
#include "captures/capture.h"
#include "captures/survey.h"

namespace cw::cli {

// The arguments of `chainwitness tag`, as typed.
struct TagOptions {
  std::string input;
  std::string key;
  std::string out;
  std::string manifest;
  std::string index;  // Empty for none.
  std::string flows = "auto";
  std::string max_delay = "3ms";
  std::string jitter = "200us";

  // For tests that must repeat. Two captures tagged under one key and one log id could stand in for each
  // other.
  std::optional<LogId> log;
};

verify::CaptureInput input_of(const std::string& name, const io::CaptureFile& file);

using Warn = std::function<void(std::string_view)>;
void print_warning(std::string_view warning);

// Tags a capture. Its outputs appear, and replace earlier ones, only once all are whole.
Status tag(const TagOptions& options, const Warn& warn = print_warning);

void add_tag(CLI::App& app);

}  // namespace cw::cli
