#include "ledger/command.h"

#include <google/protobuf/wire_format_lite.h>

#include "raft/types.h"

namespace cw::ledger {
namespace {

using Write = pb::LedgerCommand::Write;

enum CommandKind : uint8_t { kClaim, kAppend, kAppendWithCheckpoint, kAppendWithCounts, kKinds };

CommandKind kind_of(const Write& write) {
  if (write.has_claim()) return kClaim;
  if (!write.append().counts().empty()) return kAppendWithCounts;
  return write.append().checkpoint().empty() ? kAppend : kAppendWithCheckpoint;
}

void write_append(Writer& out, const pb::LedgerCommand::Append& append) {
  out.varint(append.epoch());
  out.varint(append.first_sequence());
  out.text(append.page());
  out.text(append.mark());
  if (!append.checkpoint().empty() || !append.counts().empty()) out.text(append.checkpoint());
  if (!append.counts().empty()) out.varint(append.counts_size());
  for (const pb::LedgerCommand::Count& count : append.counts()) {
    out.fixed(count.tagger(), 1);
    out.zigzag(count.first_time());
    out.zigzag(count.last_time());
    out.varint(count.packets());
  }
}

void read_append(Reader& in, uint64_t kind, pb::LedgerCommand::Append& append) {
  append.set_relative(true);
  append.set_epoch(in.varint());
  append.set_first_sequence(in.varint());
  append.set_page(std::string(in.text()));
  append.set_mark(std::string(in.text()));
  if (kind != kAppend) append.set_checkpoint(std::string(in.text()));
  const size_t counts = kind == kAppendWithCounts ? in.count() : 0;
  if (counts > kMaxCounts) in.fail();
  for (size_t left = counts; left > 0 && in.ok(); --left) {
    pb::LedgerCommand::Count& count = *append.add_counts();
    count.set_tagger(in.fixed(1));
    count.set_first_time(in.zigzag());
    count.set_last_time(in.zigzag());
    count.set_packets(in.varint());
  }
}

// Each write that is not packed is a field, and so are the tenant and the date of each claim.
bool has_more_fields_than(int most, std::string_view bytes) {
  google::protobuf::io::CodedInputStream in(reinterpret_cast<const uint8_t*>(bytes.data()),
                                            static_cast<int>(bytes.size()));
  while (most >= 0 && google::protobuf::internal::WireFormatLite::SkipField(&in, in.ReadTag())) --most;
  return most < 0;
}

}  // namespace

ChainId paying_chain(const pb::LedgerCommand& command) {
  const auto largest = std::ranges::max_element(command.writes(), {}, &Write::ByteSizeLong);
  return largest == command.writes().end() ? 0 : chain_of(*largest);
}

std::string pack_command(const pb::LedgerCommand& command) {
  pb::LedgerCommand packed;
  packed.set_format(kFormat);
  packed.set_owner(command.owner());
  packed.set_bulk(command.bulk());
  Writer out(*packed.mutable_packed());
  uint64_t serial = 0;
  for (const Write& write : command.writes()) {
    out.zigzag(static_cast<int64_t>(write.serial() - std::exchange(serial, write.serial())));
    out.varint(uint64_t{chain_of(write)} * kKinds + kind_of(write));
    write.has_claim() ? out.varint(write.claim().assignment()) : write_append(out, write.append());
  }
  return packed.SerializeAsString();
}

Result<pb::LedgerCommand> parse_command(std::string_view bytes, int most_writes) {
  const auto too_much = [&] {
    return fail(Code::kLimit, "a command may have {} bytes and {} writes", raft::kMaxCommandBytes,
                most_writes);
  };
  if (bytes.size() > raft::kMaxCommandBytes ||
      has_more_fields_than(3 * most_writes + pb::LedgerCommand::descriptor()->field_count(), bytes)) {
    return too_much();
  }
  pb::LedgerCommand command;
  const bool parsed = command.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  const std::string packed = std::move(*command.mutable_packed());
  command.clear_packed();
  Reader in(packed);
  for (uint64_t serial = 0; !in.done() && command.writes_size() <= most_writes;) {
    Write& write = *command.add_writes();
    write.set_serial(serial += in.zigzag());
    const uint64_t head = in.varint();
    if (head % kKinds == kClaim) {
      write.mutable_claim()->set_chain(head / kKinds);
      write.mutable_claim()->set_assignment(in.varint());
    } else {
      write.mutable_append()->set_chain(head / kKinds);
      read_append(in, head % kKinds, *write.mutable_append());
    }
  }
  if (!parsed || !in.ok()) return fail(Code::kInvalid, "malformed {}", command.GetTypeName());
  if (command.writes_size() > most_writes) return too_much();
  return command;
}

}  // namespace cw::ledger
