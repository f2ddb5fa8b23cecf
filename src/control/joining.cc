#include "control/joining.h"

#include <algorithm>

#include "base/text.h"
#include "control/join_token.h"
#include "control/keys.h"
#include "control/protocol.h"
#include "control/rollback.h"
#include "control/spec_rules.h"
#include "control/token.h"

namespace cw::control {
namespace {

// A ledger node holds the authority's key, and a gateway reads every tenant's verdicts.
bool may_be_invited(pb::NodeSpec::Role role) { return is_tap(role) || role == pb::NodeSpec::VERIFIER; }

Status check_invited_nodes(const pb::Identity& holder) {
  if (holder.nodes().empty() || holder.nodes_size() > kMostInvitedNodes)
    return fail(Code::kInvalid, "a token is for 1 to {} nodes", kMostInvitedNodes);
  for (const pb::Identity::Node& node : holder.nodes()) {
    if (Status named = check_name("node", node.name()); !named) return named;
    if (may_be_invited(node.role())) continue;
    return fail(Code::kInvalid, "a token is only for taps and verifiers; a {} needs a bundle",
                role_name(node.role()));
  }
  return {};
}

// A verifier on such a server may be given any chain, and a certificate for such a host can pose as it.
Status check_apart_from_the_trusted(const ClusterState& state, const pb::Identity& holder) {
  for (const auto& [name, node] : state.nodes()) {
    if (may_be_invited(node.spec().role())) continue;
    const auto address = parse_host_port(node.spec().rpc_address());
    if (node.spec().host() != holder.server() && !(address && address->host == holder.host())) continue;
    return fail(Code::kConflict, "{} '{}' runs on that server or host, so it needs a bundle",
                role_name(node.spec().role()), name);
  }
  return {};
}

// A later enrolment takes a node from its server, and with it that node's chains.
Status check_names_are_its_own(const ClusterState& state, const pb::Identity& holder) {
  for (const pb::Identity::Node& node : holder.nodes()) {
    const pb::NodeRecord* known = state.node(node.name());
    if (known == nullptr || (known->spec().host() == holder.server() && known->spec().role() == node.role()))
      continue;
    return fail(Code::kConflict, "'{}' is a {} of server '{}'", node.name(), role_name(known->spec().role()),
                known->spec().host());
  }
  return {};
}

bool lists_node(const pb::Identity& holder, const std::string& name) {
  return std::ranges::count(holder.nodes(), name, &pb::Identity::Node::name) > 0;
}

// A name that has yet to register is held by the certificate or the open token that has it.
Status check_names_are_unpromised(Edit edit, const pb::Invitation& asked) {
  for (const auto& [server, other] : edit.state.invitations()) {
    const bool is_open = !other.used_by().empty() || other.expires() > edit.command.time();
    if (server == asked.holder().server() || !is_open || other.authority() != asked.authority()) continue;
    for (const pb::Identity::Node& node : other.holder().nodes()) {
      if (edit.state.node(node.name()) != nullptr || !lists_node(asked.holder(), node.name())) continue;
      return fail(Code::kConflict, "server '{}' has been invited to run '{}'", server, node.name());
    }
  }
  return {};
}

Status check_not_put_out(const ClusterState& state, const pb::Identity& holder) {
  for (const pb::Identity::Node& node : holder.nodes()) {
    pb::NodeSpec spec;
    spec.set_host(holder.server());
    if (!state.trust().admits(spec, holder.enrolment()))
      return fail(Code::kConflict, "server '{}' was expelled", holder.server());
    spec.set_name(node.name());
    if (!state.trust().admits(spec, holder.enrolment()))
      return fail(Code::kConflict, "node '{}' was removed, or has moved", node.name());
  }
  return {};
}

Status check_place(const ClusterState& state, const pb::Identity& holder) {
  for (const auto check : {check_not_put_out, check_apart_from_the_trusted, check_names_are_its_own}) {
    if (Status checked = check(state, holder); !checked) return checked;
  }
  return {};
}

// An inline tap that came back at another address would be refused, and its chains would stop.
Status check_inline_taps_stay(const ClusterState& state, const pb::Identity& holder) {
  for (const pb::Identity::Node& node : holder.nodes()) {
    const pb::NodeRecord* known = state.node(node.name());
    if (known == nullptr) continue;
    const auto calls = parse_host_port(known->spec().rpc_address());
    auto packets = parse_host_port(known->spec().packet_address());
    if (!calls || !packets) continue;
    // Each part follows the node's own, unless the machine's settings say otherwise.
    if (packets->host == calls->host) packets->host = holder.host();
    if (packets->port == calls->port) packets->port = node.port();
    pb::NodeSpec moved = known->spec();
    moved.set_packet_address(format_host_port(*packets));
    if (Status admitted = admit_addresses(state, moved); !admitted) return admitted;
  }
  return {};
}

// Later than every enrolment that the cluster knows for the server and its nodes.
uint64_t next_enrolment(Edit edit, const pb::Identity& holder) {
  const ClusterState& state = edit.state;
  uint64_t last = std::max<Nanos>(edit.command.time(), 0);
  const auto pass = [&](const Trust::Key& key) {
    const auto found = state.trust().expulsions().find(key);
    if (found != state.trust().expulsions().end()) last = std::max(last, found->second.admitted_from());
  };
  pass({true, holder.server()});
  for (const pb::Identity::Node& node : holder.nodes()) {
    pass({false, node.name()});
    pass({.name = node.name(), .moved = true});
    if (const pb::NodeRecord* known = state.node(node.name())) last = std::max(last, known->enrolment());
  }
  const auto earlier = state.invitations().find(holder.server());
  if (earlier != state.invitations().end()) last = std::max(last, earlier->second.holder().enrolment());
  return last + 1;
}

Status check_unused_token(const ClusterState& state, const pb::Invitation& invitation, Nanos wall) {
  if (wall >= invitation.expires())
    return fail(Code::kConflict, "the token expired at {}", format_time(invitation.expires()));
  // Or one that a fast clock has made would last as long as that was wrong.
  if (wall < invitation.made_at() - kUsualInvitationLife) {
    return fail(Code::kConflict, "the token was made at {}, and group 0's leader says that it is now {}",
                format_time(invitation.made_at()), format_time(wall));
  }
  if (invitation.has_by() && !is_valid(state, invitation.by(), wall))
    return fail(Code::kConflict, "the operator's token or key that made this token is no longer valid");
  return {};
}

}  // namespace

std::vector<pb::NodeSpec> nodes_of_server(const ClusterState& state, const std::string& server) {
  std::vector<pb::NodeSpec> specs;
  for (const pb::NodeSpec* spec : state.taps_and_verifiers_of(server)) {
    if (state.trust().admits(*spec)) specs.push_back(*spec);
  }
  const auto last = state.invitations().find(server);
  if (last == state.invitations().end() || last->second.used_by().empty()) return specs;
  const pb::Identity& holder = last->second.holder();
  for (const pb::Identity::Node& node : holder.nodes()) {
    pb::NodeSpec spec;
    spec.set_name(node.name());
    spec.set_role(node.role());
    spec.set_host(server);
    spec.set_rpc_address(format_host_port({holder.host(), static_cast<uint16_t>(node.port())}));
    spec.set_capacity_pps(node.capacity_pps());
    // One that was removed does not return, also if its name has since been admitted.
    const bool was_removed = state.trust().expulsions().contains({false, node.name()});
    if (state.node(node.name()) == nullptr && !was_removed && state.trust().admits(spec, holder.enrolment()))
      specs.push_back(std::move(spec));
  }
  return specs;
}

bool is_invited(const ClusterState& state, const pb::NodeSpec& node) {
  const auto last = state.invitations().find(node.host());
  return last != state.invitations().end() && lists_node(last->second.holder(), node.name()) &&
         state.trust().admits(node);
}

Status invite(Edit edit, const pb::Invitation& asked) {
  if (Status named = check_name("server", asked.holder().server(), kMaxAddressBytes); !named) return named;
  if (Status sound = check_invited_nodes(asked.holder()); !sound) return sound;
  const Nanos life = asked.expires() - edit.command.time();
  if (life > kLongestInvitationLife)
    return fail(Code::kInvalid, "a token lasts {} at most", format_duration(kLongestInvitationLife));
  if (!edit.state.invitations().contains(asked.holder().server()) &&
      edit.state.invitations().size() >= kMaxNodes)
    return fail(Code::kLimit, "the limit of {} invited servers would be passed", kMaxNodes);

  pb::Invitation invitation;
  pb::Identity& holder = *invitation.mutable_holder();
  holder.set_server(asked.holder().server());
  holder.set_host(asked.holder().host());
  *holder.mutable_nodes() = asked.holder().nodes();
  holder.set_enrolment(next_enrolment(edit, holder));
  holder.set_incarnation(edit.state.incarnation());
  if (Status placed = check_place(edit.state, holder); !placed) return placed;
  if (Status free = check_names_are_unpromised(edit, asked); !free) return free;
  if (edit.is_under(kEditionOfCheckedInvitations)) {
    if (Status stay = check_inline_taps_stay(edit.state, holder); !stay) return stay;
  }
  invitation.set_token_key(asked.token_key());
  invitation.set_authority(asked.authority());
  invitation.set_made_at(edit.command.time());
  invitation.set_expires(asked.expires());
  if (edit.command.author().has_credential()) *invitation.mutable_by() = edit.command.author().credential();
  edit.state.put(std::move(invitation));
  return {};
}

// Whoever lacks the token learns nothing, not even whether the server was invited.
Result<const pb::Invitation*> check_join(const ClusterState& state, const pb::ControlCommand::Join& join,
                                         Nanos wall) {
  const pb::JoinRequest& request = join.request();
  const auto found = state.invitations().find(request.server());
  if (found == state.invitations().end() || found->second.token_key() != request.token_key() ||
      !is_signed(request)) {
    return fail(
        Code::kConflict,
        "the token is unknown: it is mistyped, another cluster's or from before a restore, or a later "
        "one for its server has replaced it");
  }
  const pb::Invitation& invitation = found->second;
  if (!state.settings().went_back().empty()) return Error{Code::kConflict, std::string(kWentBackAdvice)};
  if (invitation.authority() != join.authority())
    return fail(Code::kConflict, "the token is from before a restore, or before the authority was replaced");
  if (Status placed = check_place(state, invitation.holder()); !placed) return placed.error();
  if (invitation.used_by().empty()) {
    if (Status open = check_unused_token(state, invitation, wall); !open) return open.error();
  } else if (invitation.used_by() != hash_token(request.public_key())) {
    return fail(Code::kConflict,
                "the token was used at {}, with another key; if that was not you, expel server '{}'",
                format_time(invitation.used_at()), request.server());
  } else if (!state.trust().standing(invitation.holder(), wall)) {
    return fail(Code::kConflict, "the token was used at {}, and its certificate has expired",
                format_time(invitation.used_at()));
  }
  return &invitation;
}

Status use_invitation(Edit edit, const pb::ControlCommand::Join& join) {
  const auto checked = check_join(edit.state, join, edit.command.time());
  if (!checked) return checked.error();
  if (!(*checked)->used_by().empty()) return {};
  if (edit.state.trust().time() == 0)
    return fail(Code::kUnavailable, "the certificate clock has not started");
  pb::Invitation used = **checked;
  used.set_used_by(hash_token(join.request().public_key()));
  used.set_used_at(edit.command.time());
  used.mutable_holder()->set_issued(edit.state.trust().time());
  used.mutable_holder()->set_life(join.life());

  pb::AuditEntry entry;
  entry.set_time(format_time(edit.command.time()));
  entry.set_by(fmt::format("server '{}'", used.holder().server()));
  entry.set_action("join");
  entry.set_details("with the key of SHA-256 " + format_hex(used.used_by()));
  edit.state.add_to_trail("", std::move(entry));
  edit.state.put(std::move(used));
  return {};
}

Status check_past_invitations(const ClusterState& state, const pb::Admission& admission) {
  for (const auto& [server, invitation] : state.invitations()) {
    const pb::Identity& holder = invitation.holder();
    if (holder.enrolment() < admission.enrolment() ||
        (server != admission.server() &&
         std::ranges::none_of(admission.nodes(), std::bind_front(lists_node, std::cref(holder)))))
      continue;
    return fail(Code::kConflict,
                "the token of server '{}' has enrolment {}, which would count again; is this machine's clock "
                "behind?",
                server, holder.enrolment());
  }
  return {};
}

}  // namespace cw::control
