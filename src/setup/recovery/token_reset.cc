#include "setup/recovery/token_reset.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "control/audit.h"
#include "control/token.h"
#include "os/clock.h"
#include "os/files.h"
#include "raft/beat.h"

namespace cw::node {
namespace {

constexpr int kBeatsBetweenLooks = kSecond / raft::kBeat;
constexpr Nanos kPatience = 20 * kSecond;

bool is_running_ledger(const DataFolder& data, const NodeSettings& node) {
  std::error_code ignored;
  if (node.role != Role::kLedger || !exists(data.lock(node.name), ignored)) return false;
  const auto lock = io::lock_file(data.lock(node.name));
  return !lock && lock.error().code == Code::kConflict;
}

}  // namespace

Status reset_operator_token(const Settings& settings, std::string_view token) {
  const auto node = std::ranges::find_if(settings.nodes, std::bind_front(is_running_ledger, settings.data));
  if (node == settings.nodes.end())
    return fail(Code::kNotFound, "no ledger node of {} is running", settings.data.root.string());
  const std::filesystem::path file = settings.data.token_reset(node->name);
  if (Status left = io::write_file(file, control::hash_token(token)); !left) return left;
  std::error_code ignored;
  for (const Nanos deadline = io::monotonic_now() + kPatience; io::monotonic_now() < deadline;) {
    if (!exists(file, ignored)) return {};
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  std::filesystem::remove(file, ignored);
  return fail(Code::kUnavailable, "{} has not reached group 0; the change may or may not have been made",
              node->name);
}

void take_token_resets(Runtime& runtime, control::Client& client, const std::filesystem::path& file) {
  const auto look_again = [&runtime, &client, file] {
    raft::after_beats(runtime, kBeatsBetweenLooks,
                      [&runtime, &client, file] { take_token_resets(runtime, client, file); });
  };
  const auto hash = io::read_file(file);
  if (!hash || !control::check_token_hash(*hash)) return look_again();
  pb::ControlCommand command;
  command.set_rotate_operator_token(*hash);
  control::describe_for_audit(command);
  command.mutable_author()->set_by("a user of a ledger node's machine");
  command.mutable_author()->set_of_provider(true);
  client.submit(std::move(command), [file, look_again](const Result<pb::ControlResult>& result) {
    look_again();
    if (!result) return;
    spdlog::warn("the operator's token was reset from this machine");
    std::error_code ignored;
    std::filesystem::remove(file, ignored);
  });
}

}  // namespace cw::node
