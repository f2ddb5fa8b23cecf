#pragma once

#include <functional>

#include "setup/settings.h"

// The commands send the operator's token to whichever gateways the data folder lists. The settings may go on
// naming one that the cluster has put out, so the folder keeps a mark of that, which every set-up heeds.
namespace cw::node {

// Lists the settings' gateways, without those that are barred.
Status list_gateways(const Settings& settings);

// Bars one gateway of the server, or with no name all that it may ever have. It takes those that `cluster`
// shows off the list. Does nothing in a folder that has no list.
Status bar_gateways(const DataFolder& data, const pb::ClusterStatus& cluster, const std::string& server,
                    const std::string& name = {});

// Gives a task that puts the list and the marks back as they are now.
std::function<Status()> undo_for_bars(const DataFolder& data);

// The next set-up lists the server's gateways again.
Status unbar_gateways(const DataFolder& data, const std::string& server);

// What was put out from this folder and has not been admitted, and the part of that which covers a node.
Result<std::vector<std::string>> read_bars(const DataFolder& data);
std::optional<pb::Expulsion> bar_on(const std::vector<std::string>& bars, const pb::NodeSpec& node);
void add_bar(std::vector<std::string>& bars, const pb::NodeSpec& node);
Status write_bars(const DataFolder& data, const std::vector<std::string>& bars);

// Whether the folder lists that URL, or has barred a node on that host.
bool knows_gateway(const DataFolder& data, const std::string& url, const std::string& host);

// Takes the barred nodes out of the settings, and names them.
std::vector<std::string> leave_out_barred(const std::vector<std::string>& bars, Settings& settings);

}  // namespace cw::node
