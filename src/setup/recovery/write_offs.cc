#include "setup/recovery/write_offs.h"

#include <spdlog/spdlog.h>

#include "os/files.h"
#include "raft/beat.h"

namespace cw::node {
namespace {

constexpr int kBeatsBetweenLooks = kSecond / raft::kBeat;

}  // namespace

Result<std::vector<std::string>> leave_write_offs(const Settings& settings, const raft::Addresses& lost) {
  std::vector<std::string> told;
  for (const NodeSettings& node : settings.nodes) {
    std::error_code ignored;
    if (node.role != Role::kLedger || std::ranges::count(lost, node.address(node.port)) > 0 ||
        (!exists(settings.data.store(node.name), ignored) &&
         !exists(settings.data.cache(node.name), ignored)))
      continue;
    for (const raft::Address& member : lost) {
      const Status left = io::write_file(settings.data.write_offs(node.name) / http::escape(member), member);
      if (!left) return left.error();
    }
    told.push_back(node.name);
  }
  if (told.empty())
    return fail(Code::kNotFound, "no other ledger node has its data in {}", settings.data.root.string());
  return told;
}

raft::Addresses waiting_write_offs(const std::filesystem::path& folder) {
  raft::Addresses members;
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(folder, ignored)) {
    const auto named = io::read_file(file);
    // Any other is a draft, or damaged.
    if (named && http::escape(*named) == file.path().filename()) members.push_back(*named);
  }
  return members;
}

void take_write_offs(Runtime& runtime, raft::Host& host, const std::filesystem::path& folder) {
  raft::after_beats(runtime, kBeatsBetweenLooks,
                    [&runtime, &host, folder] { take_write_offs(runtime, host, folder); });
  if (!host.health()) return;
  std::error_code ignored;
  for (const raft::Address& member : waiting_write_offs(folder)) {
    std::filesystem::remove(folder / http::escape(member), ignored);
    const auto has_it = [&](raft::GroupId group) {
      return std::ranges::count(host.status(group)->voters, member) > 0;
    };
    spdlog::warn("{} is written off; it is in {} of this node's groups", member,
                 std::ranges::count_if(host.groups(), has_it));
    host.write_off(member);
  }
}

}  // namespace cw::node
