#pragma once

#include "control/edit.h"

// A server joins with a token (join_token.h), for which group 0 keeps an invitation: the identity that it is
// good for. Its first use binds it to one key, through the log. From then on it yields only that key's
// certificate, always of the same age, so a repeat gains nothing. An invitation is good only under the
// authority that it was made under, and so a restore, which forgets uses, ends it.
//
// A server has one invitation, its latest, which stays so that a refusal can give its cause.
namespace cw::control {

inline constexpr Nanos kUsualInvitationLife = 15 * 60 * kSecond;
inline constexpr Nanos kLongestInvitationLife = 24 * 3600 * kSecond;
inline constexpr int kMostInvitedNodes = 32;

// The taps and verifiers that a server has: those that have registered, and those that it has joined for and
// has yet to start. A later invitation must keep them, since `join` makes its nodes the machine's only ones.
std::vector<pb::NodeSpec> nodes_of_server(const ClusterState& state, const std::string& server);

// Whether its server's invitation has that node, and the server is not expelled.
bool is_invited(const ClusterState& state, const pb::NodeSpec& node);

// It takes the server, host and nodes of the holder, the token's key, the authority and the expiry.
Status invite(Edit edit, const pb::Invitation& asked);

// The server's invitation, if the request may have its certificate at this time on the wall clock. Every
// refusal is a kConflict.
Result<const pb::Invitation*> check_join(const ClusterState& state, const pb::ControlCommand::Join& join,
                                         Nanos wall);

// Binds the invitation to the request's key.
Status use_invitation(Edit edit, const pb::ControlCommand::Join& join);

// An admission must not let back a certificate that a token gave, whichever machine's clock was wrong.
Status check_past_invitations(const ClusterState& state, const pb::Admission& admission);

}  // namespace cw::control
