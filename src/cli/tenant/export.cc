#include <cstring>
#include <fstream>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/tenant/commands.h"
#include "cli/tenant/reader.h"
#include "gateway/tenant/export_format.h"
#include "os/draft_file.h"
#include "os/files.h"

namespace cw::cli {
namespace {

using Json = ApiReader::Json;
using node::tenant::ExportSummary;

constexpr int kRefusedExit = 1;
constexpr int kIncompleteExit = 3;
constexpr size_t kLongestLine = 4 << 20;  // A verdict's findings are bounded, and take far less.

struct Options {
  GatewayOptions gateway;
  QueryFlags flags;
  std::string chain;
  std::string file;
  std::string signer;
};

// kInvalid if the export is at fault.
Result<ExportSummary> check_file(const std::string& path, const std::optional<std::string>& signer) {
  std::ifstream in(path, std::ios::binary);
  std::vector<char> buffer(kLongestLine);
  const auto next = [&](std::string& line) {
    if (!in.getline(buffer.data(), std::ssize(buffer))) return false;
    line.assign(buffer.data(), in.gcount() - (in.eof() ? 0 : 1));
    return true;
  };
  auto summary = node::tenant::check_export(next, signer);
  if (!in.is_open() || in.bad()) return fail(Code::kIo, "cannot read {}: {}", path, std::strerror(errno));
  if (in.fail() && !in.eof()) return fail(Code::kInvalid, "it has a line of over {} bytes", kLongestLine);
  return summary;
}

void describe(const ExportSummary& summary) {
  const Json& header = summary.header;
  const Json& since = header.at("since");
  const std::string until = summary.until();
  fmt::print(
      "chain {} (id {}) of tenant {}, from {} to {}\n{} verdicts: {} clean, {} tampered, {} "
      "unverifiable\nsigner {}\n",
      header.at("chain").dump(), header.at("chain_id").dump(), header.at("tenant").dump(),
      since.is_null() ? "its start" : since.get<std::string>(), until.empty() ? "now" : until,
      summary.verdicts, summary.verdicts - summary.tampered - summary.unverifiable, summary.tampered,
      summary.unverifiable, header.at("signer").get<std::string>());
  for (const std::string& shortfall : summary.shortfalls()) fmt::print("note: {}\n", shortfall);
  if (!summary.shortfalls().empty()) fmt::print("INCOMPLETE: it may not hold the whole period\n");
}

Status download(Options& options, const std::string& path) {
  auto api = ApiReader::open(options.gateway);
  if (!api) return api.error();
  const http::Fields query = options.flags.fields();
  const auto chain = api->chain_path(options.chain, query);
  if (!chain) return chain.error();
  std::ofstream out;
  const auto start = [&] {
    out.close();
    out.open(path, std::ios::binary);
    return out ? Status() : fail(Code::kIo, "cannot write {}: {}", options.file, std::strerror(errno));
  };
  Status got = api->download(*chain + "/export", query, start, [&](std::string_view line) -> Status {
    if (line.starts_with(R"({"error")")) return fail(Code::kUnavailable, "the gateway gave up: {}", line);
    return out << line << '\n' ? Status() : fail(Code::kIo, "it cannot be written");
  });
  return !out.is_open() || out.flush()
             ? got
             : fail(Code::kIo, "cannot write {}: {}", options.file, std::strerror(errno));
}

// The file appears only if it is whole.
Result<int> make_export(Options& options) {
  const Result<io::DraftFile> draft = io::DraftFile::create_new(options.file);
  if (!draft) return draft.error();
  Status status = download(options, draft->path());
  const auto summary = status ? check_file(draft->path(), std::nullopt) : status.error();
  status = summary ? draft->publish() : summary.error();
  if (!status) return fail(status.error().code, "no export was made: {}", status.error().message);
  describe(*summary);
  return 0;
}

Result<int> show_signer(const Options& options) {
  auto api = ApiReader::open(options.gateway);
  const auto body = api ? api->fetch("/v1/signer") : api.error();
  if (!body) return body.error();
  const Json answer = Json::parse(*body, nullptr, false);
  if (!answer.contains("signer") || !answer["signer"].is_string())
    return fail(Code::kInvalid, "the gateway answered: {}", trim(*body));
  fmt::print("{}\n", answer["signer"].get<std::string>());
  return 0;
}

Result<int> check(const Options& options) {
  auto key = Key::from_hex(options.signer);
  if (const auto text = io::read_file(options.signer); !key && text) key = Key::from_hex(*text);
  if (!key)
    return fail(Code::kInvalid,
                "--signer takes the 64 hex digits that `chainwitness signer` prints, or a file of them");
  const auto summary = check_file(options.file, key->to_hex());
  if (!summary && summary.error().code != Code::kInvalid) return summary.error();
  if (!summary) {
    fmt::print("REFUSED: {}\n", summary.error().message);
    return kRefusedExit;
  }
  fmt::print("VALID: signed, unchanged and gapless\n");
  describe(*summary);
  return summary->shortfalls().empty() ? 0 : kIncompleteExit;
}

}  // namespace

void add_export_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& make = *app.add_subcommand("export", "Save a chain's verdicts for a period as a signed file");
  make.add_option("CHAIN", options->chain, "The chain; may be left out if there is only one");
  make.add_option("--out", options->file, "The file to create")->required();
  options->flags.add(make, "--since", "The period's start: 24h, or an RFC 3339 time")->type_name("WHEN");
  options->flags.add(make, "--until", "The period's end")->type_name("WHEN");
  options->flags.add_chain_id(make);
  options->flags.add_tenant(make);
  options->gateway.add_to(make);
  on_run(make, [options] { return make_export(*options); });

  CLI::App& signer = *app.add_subcommand("signer", "Print the public key that checks the cluster's exports");
  options->gateway.add_to(signer);
  on_run(signer, [options] { return show_signer(*options); });

  CLI::App& verify = *app.add_subcommand(
      "check-export",
      "Check an export, with no cluster. Exits 1 if it is refused, and 3 if it is incomplete");
  verify.add_option("FILE", options->file, "The export")->required();
  verify
      .add_option("--signer", options->signer, "The key that `chainwitness signer` printed, or a file of it")
      ->required();
  on_run(verify, [options] { return check(*options); });
}

}  // namespace cw::cli
