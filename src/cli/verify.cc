#include "cli/verify.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <regex>

#include "base/permissions.h"
#include "base/text.h"
#include "base/verdict_text.h"
#include "captures/capture.h"
#include "captures/capture_set.h"
#include "cli/commands.h"
#include "cli/manifest_file.h"
#include "os/key_file.h"

namespace cw::cli {
namespace {

constexpr size_t kMaxFunctions = 15;

// A pipe can be opened only once, though several options may name it.
using Inputs = std::map<std::string, verify::CaptureInput>;

Status add_input(const std::string& path, Inputs& inputs) {
  if (inputs.contains(path)) return {};
  const Result<io::CaptureFile> file = io::CaptureFile::open(path);
  if (!file) return file.error();
  inputs[path] = input_of(path, *file);
  return {};
}

pb::Function* find_function(pb::Chain& chain, std::string_view name) {
  const auto found = std::ranges::find(*chain.mutable_functions(), name, &pb::Function::name);
  return found == chain.mutable_functions()->end() ? nullptr : &*found;
}

// Adds the functions to the chain, and returns their captures' paths in chain order.
Result<std::vector<std::string>> add_functions(const std::vector<std::string>& functions, pb::Chain& chain) {
  if (functions.size() > kMaxFunctions)
    return fail(Code::kLimit, "a chain has at most {} functions", kMaxFunctions);
  std::vector<std::string> paths;
  for (const std::string& text : functions) {
    static const std::regex kForm("([^=>,]{1,64})=([^,]{1,4096}),(.{1,4096})");
    std::smatch parts;
    if (!std::regex_match(text, parts, kForm)) {
      return fail(Code::kInvalid, "--function '{}' is not NAME=IN,OUT, such as firewall=in.pcap,out.pcap",
                  text);
    }
    const std::string name = parts[1];
    if (name == "tagger" || name == "exit" || find_function(chain, name) != nullptr) {
      return fail(Code::kInvalid, "--function: the chain already has a tap named '{}'", name);
    }
    chain.add_functions()->set_name(name);
    paths.insert(paths.end(), {parts[2], parts[3]});
  }
  return paths;
}

Status allow(std::string_view option, const std::vector<std::string>& names, void (pb::Function::*set)(bool),
             pb::Chain& chain) {
  for (const std::string& name : names) {
    pb::Function* function = find_function(chain, name);
    if (function == nullptr) return fail(Code::kInvalid, "{} {}: no --function has that name", option, name);
    (function->*set)(true);
  }
  return {};
}

Status open_captures(const VerifyOptions& options, verify::CaptureSet& set, verify::Recording& recording) {
  Result<std::vector<std::string>> paths = add_functions(options.functions, recording.chain);
  if (!paths) return paths.error();
  Status allowed = allow("--may-drop", options.may_drop, &pb::Function::set_may_drop, recording.chain);
  if (allowed) allowed = allow("--may-send", options.may_send, &pb::Function::set_may_send, recording.chain);
  if (!allowed) return allowed;
  for (const std::string& text : options.allow) {
    const Result<Grant> grant = parse_grant(text);
    if (!grant) return grant.error();
    pb::Function* function = find_function(recording.chain, grant->function);
    if (function == nullptr)
      return fail(Code::kInvalid, "--allow {}: no --function has that name", grant->function);
    if (!std::ranges::all_of(grant->allow,
                             [](const std::string& name) { return bool(parse_permission(name)); }))
      return fail(Code::kInvalid, "--allow {}: only a live chain's permissions take selectors", text);
    function->mutable_allow()->Add(grant->allow.begin(), grant->allow.end());
  }

  for (const std::string& address : options.receivers) {
    if (Status named = set.declared().receivers.name(address); !named) return named;
  }
  for (const std::string& list : options.link_changes) {
    for (const std::string_view name : split(list, ',')) {
      if (Status added = set.declared().add_change(name); !added) return added;
    }
  }

  paths->push_back(options.exit);
  Inputs inputs;
  std::vector<verify::CaptureInput> captures;
  for (const std::string& path : *paths) {
    if (Status added = add_input(path, inputs); !added) return added;
    captures.push_back(inputs[path]);
  }
  if (options.entry.empty()) return set.open(std::nullopt, captures, recording);
  if (Status added = add_input(options.entry, inputs); !added) return added;
  return set.open(inputs[options.entry], captures, recording);
}

Result<int> print_verdicts(const VerifyOptions& options) {
  const bool colour = isatty(STDOUT_FILENO) != 0;
  std::string line;
  const Result<VerifySummary> summary =
      verify_files(options, [&](std::string_view chain, const Verdict& verdict) {
        line.clear();
        if (options.json) {
          append_json(line, chain, verdict);
        } else {
          line = format_line(chain, verdict, colour);
        }
        std::puts(line.c_str());
      });
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    return fail(Code::kIo, "cannot write the verdicts: {}", std::strerror(errno));
  }
  if (!summary) return summary.error();
  for (const std::string& excuse : summary->excuses)
    fmt::print(options.json ? stderr : stdout, "not judged: {}\n", excuse);
  if (!options.json) {
    fmt::print("{} clean, {} tampered, {} unverifiable ({} intact, {} unknown)\n", summary->clean,
               summary->tampered, summary->intact + summary->unknown, summary->intact, summary->unknown);
  }
  return summary->exit_code();
}

}  // namespace

void VerifySummary::count(const Verdict& verdict) {
  if (verdict.outcome == Outcome::kUnverifiable) {
    ++(verdict.intact ? intact : unknown);
  } else {
    ++(verdict.outcome == Outcome::kClean ? clean : tampered);
  }
}

int VerifySummary::exit_code() const {
  if (tampered != 0) return 1;
  return clean == 0 || unknown != 0 ? 3 : 0;
}

Result<VerifySummary> verify_files(const VerifyOptions& options, const VerdictHandler& handle,
                                   const Warn& warn) {
  const Result<Key> key = io::read_key_file(options.key);
  if (!key) return key.error();
  const Result<io::InputFile> file = io::InputFile::open(options.manifest);
  if (!file) return file.error();
  Result<ManifestReader> manifest = ManifestReader::open(*file, *key);
  if (!manifest) return manifest.error();

  verify::CaptureSet set(*key, manifest->header().identity, manifest->header().seal);
  verify::Recording recording{.chain = manifest->header().chain,
                              .log = manifest->header().log,
                              .manifest = [&] { return manifest->next(); }};
  if (const Status opened = open_captures(options, set, recording); !opened) return opened.error();
  for (const std::string& warning : set.warnings()) warn(warning);
  Result<ManifestReader> again = ManifestReader::open(*file, *key);
  if (!again) return again.error();
  if (options.entry.empty() && manifest->lists_envelopes())
    set.check_envelopes([&] { return again->next(); }, recording);

  VerifySummary summary;
  const Status verified = verify::verify_recording(recording, [&](const Verdict& verdict) {
    summary.count(verdict);
    handle(recording.chain.name(), verdict);
  });
  if (!verified) return verified.error();
  summary.excuses = set.excuses();
  return summary;
}

void add_verify(CLI::App& app) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App& command =
      *app.add_subcommand("verify", "Give a verdict on each block of a capture from the chain's exit");
  command.add_option("EXIT", options->exit, "A pcap or pcapng file, plain or gzip")->required();
  command.add_option("--key", options->key, "The key file that tag used")->required();
  command.add_option("--manifest", options->manifest, "The manifest that tag wrote")->required();
  command.add_option("--entry", options->entry, "The capture that tag wrote, as the tagger's evidence");
  const auto add_list = [&](const char* name, std::vector<std::string>& list, const char* form,
                            const char* help) {
    command.add_option(name, list, help)->type_name(form)->allow_extra_args(false);
  };
  add_list("--function", options->functions, "NAME=IN,OUT",
           "Captures on both sides of a function; in chain order");
  add_list("--may-drop", options->may_drop, "NAME", "A function whose drops are policy");
  add_list("--may-send", options->may_send, "NAME", "A function whose own packets are policy");
  add_list("--allow", options->allow, "NAME=WHAT[,WHAT]",
           "What a function may do: nat, normalize, reject, link_talk, trailer, retag or flush");
  add_list("--receiver", options->receivers, "MAC",
           "A next hop to which a link may send packets, if it has several");
  add_list("--link-changes", options->link_changes, "WHAT[,WHAT]",
           "What the links are meant to change: marks, tags, trailers, or ttl by more than 7");
  command.add_flag("--json", options->json, "One JSON object a line");
  command.footer(
      "Exits 1 on tampering, 2 on an error, 3 if no block is clean or some contents are unknown, else 0.");
  on_run(command, [options] { return print_verdicts(*options); });
}

}  // namespace cw::cli
