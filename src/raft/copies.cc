#include "raft/copies.h"

namespace cw::raft {
namespace {

constexpr size_t kMostCopies = 8;

bool are_in_order(const google::protobuf::RepeatedPtrField<pb::Range>& ranges) {
  std::string_view before;
  return std::ranges::all_of(ranges, [&](const pb::Range& range) {
    return std::exchange(before, range.end()) < range.begin() && range.begin() < range.end();
  });
}

}  // namespace

Result<pb::Chunk> Copies::read(const Core& core, const pb::ChunkRequest& request, Nanos now) {
  const uint64_t transfer = request.transfer();
  if (request.number() == 0) {
    if (!copies_.contains(transfer) && copies_.size() == kMostCopies)
      return fail(Code::kLimit, "{} backups of group {} are under way already", kMostCopies, core.group);
    if (!are_in_order(request.held())) return fail(Code::kInvalid, "the held ranges are not in order");
    copies_[transfer].sender =
        std::make_unique<SnapshotSender>(transfer, core.state, core.log, core.limits.message_bytes,
                                         std::vector(request.held().begin(), request.held().end()));
  }
  const auto found = copies_.find(transfer);
  if (found == copies_.end()) return fail(Code::kNotFound, "the copy of group {} was cut short", core.group);
  found->second.read_at = now;
  SnapshotSender& sender = *found->second.sender;
  pb::ChunkAck before;
  before.set_transfer(transfer);
  before.set_number(request.number() - 1);
  sender.on_ack(before);

  pb::Chunk chunk;
  if (Status read = sender.write_chunk(chunk); !read) return read.error();
  if (chunk.number() != request.number()) return fail(Code::kInvalid, "a copy is read in order");
  if (chunk.last()) copies_.erase(found);
  return chunk;
}

void Copies::drop_idle(Nanos now) {
  std::erase_if(copies_, [&](const auto& copy) { return now - copy.second.read_at >= kPatience; });
}

}  // namespace cw::raft
