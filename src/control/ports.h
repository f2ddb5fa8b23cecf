#pragma once

#include "control/edit.h"

// Servers are settings, and ports are not. A chain's settings say which taps watch a set of ports, and how.
// Its rows say which guests are in that set now. A row concerns only its server's taps, whose logs go on, so
// it takes no version and no entry in the history or the trail.
namespace cw::control {

inline constexpr uint32_t kEditionOfPorts = 5;
inline constexpr uint32_t kEditionOfFollowingPorts = 6;

inline constexpr int kMaxPorts = 1024;  // Of one chain.
inline constexpr int kMaxPortMacs = 16;

// A repeat changes nothing, and waits as the first did.
Status change_port(Edit edit, const pb::PortChange& change);

// Whether sets and reserved names are written where they may be, no new point is another chain's port, and it
// is clear which set each row is to be in.
Status admit_sets(Edit edit, const pb::Chain& chain);

// Rows follow their taps. Note where the taps are before nodes change, and give that to the second
// afterwards.
using TapServers = std::map<std::string, std::string>;  // By node.
TapServers servers_of_taps(const ClusterState& state, const pb::ApplySpecs& changed);
void move_ports(Edit edit, const TapServers& former);

// They also follow a set that is renamed: the one that a change takes away, if it adds just one. Call it once
// the change from the settings `before` is saved.
void follow_renamed_set(Edit edit, const pb::Chain& before);

// Warnings that name the rows which reach no tap.
std::vector<std::string> list_stranded_ports(const ClusterState& state);

// Leaves of a record's ports what that node is to have. A tap has its server's in `chain`, and a gateway all,
// each with its taps.
void show_ports_to(const ClusterState& state, const pb::NodeSpec& node, pb::ChainRecord& record);

bool has_sets(const pb::Chain& chain);
bool have_same_ports(const pb::Chain& a, const pb::Chain& b);  // In two copies for one tap.

// "3", or "3.1" once instances have joined or left. It differs after every change of the settings. Every
// chain begins at 1, so one whose name may have been used adds its id, as in "3.1@17". No name has a version
// twice.
std::string full_version(const pb::ChainRecord& record);

// For ApplySpecs.if_version. A chain that does not exist has the version "0".
Status check_version(const ClusterState& state, const pb::ApplySpecs& specs);

}  // namespace cw::control
