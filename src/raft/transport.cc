#include "raft/transport.h"

#include <spdlog/spdlog.h>

namespace cw::raft {
namespace {

constexpr uint32_t kWireVersion = 3;
constexpr size_t kParcelBytes = 1 << 20;

constexpr Nanos kWarningGap = 10 * kSecond;

}  // namespace

Transport::Transport(Runtime& runtime, Address self, Receiver receiver)
    : runtime_(runtime), self_(std::move(self)), receiver_(std::move(receiver)) {
  runtime_.serve(kDeliverMethod, [this](const std::string& bytes, const Runtime::Reply& reply) {
    const Status delivered = deliver(bytes);
    reply(delivered ? Result<std::string>() : delivered.error());
    if (delivered || runtime_.now() < next_warning_) return;
    next_warning_ = runtime_.now() + kWarningGap;
    spdlog::warn("refused a replica's messages: {}", delivered.error().message);
  });
}

void Transport::post(std::vector<Outgoing>& outbox) {
  for (Outgoing& outgoing : outbox) {
    Parcel& parcel = parcels_[outgoing.to];
    parcel.bytes += outgoing.message.ByteSizeLong();
    *parcel.envelope.add_messages() = std::move(outgoing.message);
    if (parcel.bytes >= kParcelBytes) send(outgoing.to, parcel);
  }
  outbox.clear();
}

void Transport::flush() {
  for (auto& [to, parcel] : parcels_) {
    if (parcel.bytes > 0) send(to, parcel);
  }
  parcels_.clear();
}

Status Transport::deliver(const std::string& bytes) {
  auto envelope = parse_message<pb::Envelope>(bytes);
  if (!envelope) return envelope.error();
  if (envelope->version() != kWireVersion) {
    return fail(Code::kInvalid, "{} speaks version {} of the replication protocol, not {}", self_,
                kWireVersion, envelope->version());
  }
  // Otherwise a process that two addresses reach could vote twice.
  if (envelope->to() != self_) {
    return fail(Code::kInvalid, "the replica at {} calls itself {}", envelope->to(), self_);
  }
  for (pb::Message& message : *envelope->mutable_messages()) receiver_(envelope->from(), message);
  return {};
}

void Transport::send(const Address& to, Parcel& parcel) {
  parcel.envelope.set_version(kWireVersion);
  parcel.envelope.set_from(self_);
  parcel.envelope.set_to(to);
  runtime_.tell(to, kDeliverMethod, parcel.envelope.SerializeAsString());
  parcel = {};
}

}  // namespace cw::raft
