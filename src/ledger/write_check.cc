#include "ledger/write_check.h"

#include "base/verdict_text.h"
#include "ledger/command.h"
#include "ledger/page.h"
#include "ledger/patch.h"

namespace cw::ledger {
namespace {

bool has_known_family(const std::optional<Connection>& connection) {
  return !connection || connection->family == 0 || connection->address_size() > 0;
}

// Readers' programs refuse a verdict that is not.
bool is_sound(const Verdict& verdict) {
  return is_known(verdict.reason) && has_known_family(verdict.connection) &&
         std::ranges::all_of(verdict.findings, has_known_family, &Finding::connection);
}

bool has_possible_range(const Verdict& verdict) {
  return verdict.blocks_before <= verdict.block && verdict.blocks_after <= UINT64_MAX - verdict.block;
}

}  // namespace

Status WriteCheck::check(const pb::LedgerCommand::Write& write) {
  if (write.action_case() == pb::LedgerCommand::Write::ACTION_NOT_SET)
    return fail(Code::kInvalid, "a write is neither a claim nor an append");
  if (!chains_.insert(chain_of(write)).second)
    return fail(Code::kInvalid, "a command has two writes for chain {}", chain_of(write));
  if (write.has_claim()) return {};
  const pb::LedgerCommand::Append& append = write.append();
  const auto size_of = [&](const std::string& part) {
    return append.relative() ? patched_size(part) : part.size();
  };
  if (size_of(append.mark()) > kMaxMarkBytes || size_of(append.checkpoint()) > kMaxCheckpointBytes) {
    return fail(Code::kLimit, "a mark may have {} bytes, and a checkpoint {}", kMaxMarkBytes,
                kMaxCheckpointBytes);
  }
  if (append.counts_size() > kMaxCounts)
    return fail(Code::kLimit, "an append may have {} counts", kMaxCounts);
  return check_page(append.page(), append.relative());
}

// A relative page's block numbers count from the chain's last, which is known only when it is applied.
Status WriteCheck::check_page(std::string_view page, bool relative) {
  PageReader reader(page);
  for (Verdict verdict; reader.next(verdict);) {
    weight_ += bytes_at_most(verdict);
    if (weight_ > kMaxCommandWeight)
      return fail(Code::kLimit, "a command's verdicts may take {} bytes when unpacked", kMaxCommandWeight);
    if (reader.cut_down()) return fail(Code::kLimit, "a verdict has too many findings, or too long a name");
    if (!is_sound(verdict) || (!relative && !has_possible_range(verdict)))
      return fail(Code::kInvalid, "a verdict has an unknown reason, range or address");
  }
  if (!reader.ok()) return fail(Code::kInvalid, "a page of verdicts is malformed");
  return {};
}

}  // namespace cw::ledger
