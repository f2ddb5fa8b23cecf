#include "gateway/tenant/export_format.h"

#include <sodium.h>

#include <span>

#include "base/text.h"
#include "base/verdict_text.h"
#include "gateway/tenant/json_shape.h"
#include "ledger/protocol.h"

namespace cw::node::tenant {
namespace {

using nlohmann::json;

constexpr std::string_view kLinkStart = R"(,"link":")";
constexpr size_t kLinkBytes = 8;  // Enough to point at an edit. The signature covers the whole hash.

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string_view text_of(std::span<const unsigned char> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

bool is_hex_digit(unsigned char letter) { return std::isxdigit(letter) != 0; }

struct KeyPair {
  explicit KeyPair(const Key& secret) {
    crypto_sign_seed_keypair(open.data(), hidden.data(), secret.bytes.data());
  }

  std::array<unsigned char, crypto_sign_PUBLICKEYBYTES> open{};
  std::array<unsigned char, crypto_sign_SECRETKEYBYTES> hidden{};
};

std::string seal_line(std::string_view signature) {
  return fmt::format(R"({{"seal":"{}"}})", format_hex(signature));
}

class Checker {
 public:
  explicit Checker(const LineSource& next) : next_(next) {}

  Result<ExportSummary> run(const std::optional<std::string>& signer) {
    if (!advance()) return fail(Code::kInvalid, "it is empty");
    if (Status read = read_header(); !read) return read.error();
    const std::string named = summary_.header.at("signer");
    if (named.size() != size_t{2} * crypto_sign_PUBLICKEYBYTES || !std::ranges::all_of(named, is_hex_digit))
      return fail(Code::kInvalid, "its header was edited: its signer is not a key");
    if (signer && named != *signer)
      return fail(Code::kInvalid, "it has the wrong signer: it names {}, and not {}", named, *signer);
    for (;;) {
      if (!advance()) return fail(Code::kInvalid, "it is cut off after line {}, and has no seal", number_);
      if (object_.contains("seal")) break;
      if (summary_.is_report) return fail(Code::kInvalid, "line {} should be the seal", number_);
      if (Status read = read_verdict(); !read) return read.error();
    }
    if (!summary_.is_report && expected_ < summary_.header.at("end_sequence"))
      return missing(summary_.header.at("end_sequence"));
    if (!signed_by(named))
      return fail(Code::kInvalid,
                  "the seal is not its signer's: the seal was edited, or the lines were rewritten");
    if (advance()) return fail(Code::kInvalid, "line {} was added after the seal", number_);
    return summary_;
  }

  uint64_t line_number() const { return number_; }

 private:
  bool advance() {
    for (std::string raw; next_(raw);) {
      ++number_;
      line_ = trim(raw);
      if (line_.empty()) continue;
      object_ = json::parse(shape_of(line_).depth <= kMaxJsonDepth ? line_ : "null", nullptr, false);
      return true;
    }
    return false;
  }

  bool linked() {
    const size_t link = line_.rfind(kLinkStart);
    return link != std::string::npos && hash_.link(line_.substr(0, link) + '}') == line_.substr(link);
  }

  Status read_header() {
    if (line_.starts_with("\xff\xfe") || line_.starts_with("\xfe\xff"))
      return fail(Code::kInvalid, "it was saved as UTF-16; save it as UTF-8");
    summary_.is_report = object_.contains("report");
    if (!summary_.is_report && !object_.contains("export")) {
      return fail(Code::kInvalid,
                  "line {} is not an export's header: this is no export, or its header was removed, "
                  "moved or reformatted",
                  number_);
    }
    summary_.header = object_.at(summary_.is_report ? "report" : "export");
    if (summary_.header.at("format") != kExportFormat) return fail(Code::kInvalid, "it is of a later format");
    if (!linked()) return fail(Code::kInvalid, "line {}, the header, was edited", number_);
    if (!summary_.is_report) expected_ = summary_.header.at("first_sequence");
    static_cast<void>(summary_.shortfalls());  // It throws here, if ever.
    return {};
  }

  Status read_verdict() {
    const uint64_t here = number_;
    if (object_.is_discarded() && !advance()) return fail(Code::kInvalid, "it is cut off in line {}", here);
    if (here != number_ || !object_.contains("sequence"))
      return fail(Code::kInvalid, "line {} was edited or added: it is not a verdict", here);
    const uint64_t sequence = object_.at("sequence");
    const bool after_loss = object_.value("reason", "") == name_of(Reason::kVerdictsLost);
    if (sequence < expected_) return fail(Code::kInvalid, "line {} is repeated or out of order", here);
    // Numbers are skipped only just before the record of a lost span, and the link shows that no others were.
    const bool whole = linked();
    if (sequence > expected_ && !(after_loss && whole)) return missing(after_loss ? expected_ + 1 : sequence);
    if (!whole) return fail(Code::kInvalid, "line {} was edited", here);
    expected_ = sequence + 1;
    ++summary_.verdicts;
    summary_.tampered += object_.at("verdict") == name_of(Outcome::kTampered) ? 1 : 0;
    summary_.unverifiable += object_.at("verdict") == name_of(Outcome::kUnverifiable) ? 1 : 0;
    summary_.lost_spans += after_loss ? 1 : 0;
    return {};
  }

  // The verdicts from the expected one up to `end` should have come before this line.
  Error missing(uint64_t end) {
    const uint64_t here = number_;
    while (advance()) {
      if (object_.contains("sequence") && object_["sequence"] == expected_)
        return fail(Code::kInvalid, "its lines were reordered: line {} belongs before line {}", number_,
                    here);
    }
    return fail(Code::kInvalid, "lines were removed before line {}: it lacks verdict {}{}", here, expected_,
                end - expected_ > 1 ? fmt::format(" to {}", end - 1) : "");
  }

  bool signed_by(const std::string& signer) const {
    const auto key = parse_hex(signer);
    const auto signature = parse_hex(object_.at("seal").get<std::string>());
    const std::string message = hash_.to_sign();
    return key && key->size() == crypto_sign_PUBLICKEYBYTES && signature &&
           signature->size() == crypto_sign_BYTES && line_ == seal_line(*signature) &&
           crypto_sign_verify_detached(bytes_of(*signature), bytes_of(message), message.size(),
                                       bytes_of(*key)) == 0;
  }

  const LineSource& next_;
  uint64_t number_ = 0;
  std::string line_;
  json object_;
  ExportHash hash_;
  uint64_t expected_ = 0;
  ExportSummary summary_;
};

// A header that does not name its clock allowed nothing for blocks under way.
std::optional<Nanos> whole_until(const json& header) {
  const json& said = header.at("complete_until");
  const auto time = parse_time(said.is_null() ? "" : said.get<std::string>());
  if (!time) return std::nullopt;
  return header.contains("clock") ? *time : *time - ledger::kBlockUnderWay;
}

}  // namespace

std::string ExportSummary::until() const {
  if (!header.at("until").is_null()) return header.at("until");
  const auto whole = whole_until(header);
  return whole ? format_time(*whole) : "";
}

std::vector<std::string> ExportSummary::shortfalls() const {
  if (is_report) return header.at("shortfalls");
  std::vector<std::string> all;
  if (const auto whole = whole_until(header); !whole) {
    all.emplace_back("the chain was behind when this was made, so the period's last verdicts may be missing");
  } else if (const json& since = header.at("since");
             format_time(*whole) < until() || (since.is_string() && format_time(*whole) < since)) {
    all.push_back(fmt::format("blocks that began after {} may have had no verdict yet", format_time(*whole)));
  }
  if (header.at("expired"))
    all.emplace_back("earlier verdicts had expired, and some may have been of this period");
  if (header.value("clock_stepped", false))  // Earlier releases went by that clock.
    all.emplace_back(
        "the tagger's clock stepped over an end of this period, so some of its blocks may be dated outside "
        "it");
  if (lost_spans > 0 || header.value("lost", false))
    all.emplace_back(
        "the ledger was restored, and lost verdicts of this period; see the chain's `verdicts_lost` records");
  return all;
}

std::string signer_of(const Key& secret) { return format_hex(text_of(KeyPair(secret).open)); }

std::string ExportHash::link(std::string_view object) {
  crypto_generichash_state hash;
  crypto_generichash_init(&hash, nullptr, 0, state_.size());
  crypto_generichash_update(&hash, state_.data(), state_.size());
  crypto_generichash_update(&hash, bytes_of(object), object.size());
  crypto_generichash_final(&hash, state_.data(), state_.size());
  return fmt::format(R"({}{}"}})", kLinkStart, format_hex(text_of(state_).substr(0, kLinkBytes)));
}

std::string ExportHash::to_sign() const {
  return fmt::format("ChainWitness export {}", format_hex(text_of(state_)));
}

void ExportWriter::add(std::string_view object, std::string& out) {
  out += object.substr(0, object.size() - 1);
  out += hash_.link(object);
  out += '\n';
}

std::string ExportWriter::seal() const {
  std::array<unsigned char, crypto_sign_BYTES> signature{};
  const std::string message = hash_.to_sign();
  crypto_sign_detached(signature.data(), nullptr, bytes_of(message), message.size(),
                       KeyPair(secret_).hidden.data());
  return seal_line(text_of(signature)) + '\n';
}

// The JSON library reports a member that is absent, or of another type, by throwing.
Result<ExportSummary> check_export(const LineSource& next, const std::optional<std::string>& signer) {
  Checker checker(next);
  try {
    return checker.run(signer);
  } catch (const json::exception&) {
    return fail(Code::kInvalid, "line {} was edited", checker.line_number());
  }
}

}  // namespace cw::node::tenant
