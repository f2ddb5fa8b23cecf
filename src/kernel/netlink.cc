#include "kernel/netlink.h"

#include <algorithm>
#include <cassert>
#include <system_error>

namespace cw::kernel {
namespace {

constexpr size_t kLongestRequest = 1 << 16;
constexpr size_t kLongestAnswer = 1 << 17;  // A refusal quotes its request.

using Socket = std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)>;
thread_local bool keeps_socket = false;
thread_local Socket kept_socket(nullptr, mnl_socket_close);

int visit_message(const nlmsghdr* message, void* visit) {
  if (const auto& each = *static_cast<const Netlink::Visit*>(visit))
    each({static_cast<const uint8_t*>(mnl_nlmsg_get_payload(message)), mnl_nlmsg_get_payload_len(message)});
  return MNL_CB_OK;
}

}  // namespace

Netlink::KeptSocket::KeptSocket() { keeps_socket = true; }

Netlink::KeptSocket::~KeptSocket() {
  keeps_socket = false;
  kept_socket.reset();
}

Netlink::Netlink(uint16_t type, uint16_t flags)
    : buffer_(std::make_unique_for_overwrite<uint8_t[]>(kLongestAnswer)),
      message_(mnl_nlmsg_put_header(buffer_.get())) {
  message_->nlmsg_type = type;
  message_->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | flags;
}

Netlink& Netlink::add(uint16_t type, const void* value, size_t size) {
  [[maybe_unused]] const bool fits = mnl_attr_put_check(message_, kLongestRequest, type, size, value);
  assert(fits);
  return *this;
}

Netlink& Netlink::open(uint16_t type) {
  nests_.push_back(mnl_attr_nest_start(message_, type));
  return *this;
}

Netlink& Netlink::close() {
  mnl_attr_nest_end(message_, nests_.back());
  nests_.pop_back();
  return *this;
}

Status Netlink::send(std::string_view what, const Visit& visit) {
  assert(nests_.empty());
  Socket socket(kept_socket ? kept_socket.release() : mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC),
                mnl_socket_close);
  int outcome =
      socket && mnl_socket_sendto(socket.get(), message_, message_->nlmsg_len) > 0 ? MNL_CB_OK : MNL_CB_ERROR;
  Visit each = visit;
  while (outcome == MNL_CB_OK) {
    const ssize_t size = mnl_socket_recvfrom(socket.get(), buffer_.get(), kLongestAnswer);
    outcome = size < 0 ? MNL_CB_ERROR : mnl_cb_run(buffer_.get(), size, 0, 0, visit_message, &each);
  }
  // After a failure, it may still have answers to be read.
  if (outcome == MNL_CB_STOP && keeps_socket) kept_socket = std::move(socket);
  if (outcome == MNL_CB_STOP) return {};
  return fail(errno == EPERM    ? Code::kDenied
              : errno == EEXIST ? Code::kConflict
                                : Code::kIo,
              "cannot {}: {}", what, std::system_category().message(errno));
}

std::vector<Attribute> attributes_in(Bytes bytes) {
  std::vector<Attribute> all;
  const auto keep = [](const nlattr* each, void* list) {
    static_cast<std::vector<Attribute>*>(list)->push_back(
        {mnl_attr_get_type(each),
         {static_cast<const uint8_t*>(mnl_attr_get_payload(each)), mnl_attr_get_payload_len(each)}});
    return MNL_CB_OK;
  };
  mnl_attr_parse_payload(bytes.data(), bytes.size(), keep, &all);
  return all;
}

Bytes value_in(Bytes bytes, uint16_t type) {
  const std::vector<Attribute> all = attributes_in(bytes);
  const auto found = std::ranges::find(all, type, &Attribute::type);
  return found != all.end() ? found->value : Bytes();
}

}  // namespace cw::kernel
