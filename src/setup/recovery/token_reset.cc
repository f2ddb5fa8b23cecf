#include "setup/recovery/token_reset.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/text.h"
#include "control/audit.h"
#include "control/token.h"
#include "os/clock.h"
#include "os/files.h"
#include "raft/beat.h"

namespace cw::node {
namespace {

constexpr int kBeatsBetweenResets = kSecond / raft::kBeat;
constexpr Nanos kResetPatience = 20 * kSecond;

bool is_locked(const std::filesystem::path& file) {
  std::error_code ignored;
  if (!exists(file, ignored)) return false;
  const auto lock = io::lock_file(file);
  return !lock && lock.error().code == Code::kConflict;
}

bool is_running_ledger(const DataFolder& data, const NodeSettings& node) {
  return node.role == Role::kLedger && is_locked(data.lock(node.name));
}

// The command that left that hash holds this for as long as it waits.
std::filesystem::path lock_of(const std::filesystem::path& file, const std::string& hash) {
  return fmt::format("{}.{}.lock", file.string(), format_hex(hash.substr(0, 4)));
}

}  // namespace

Status reset_operator_token(const Settings& settings, std::string_view token) {
  const auto node = std::ranges::find_if(settings.nodes, std::bind_front(is_running_ledger, settings.data));
  if (node == settings.nodes.end())
    return fail(Code::kNotFound, "no ledger node of {} is running", settings.data.root.string());
  const std::filesystem::path file = settings.data.token_reset(node->name);
  const std::string hash = control::hash_token(token);
  const auto waiting = io::lock_file(lock_of(file, hash));
  if (Status left = waiting ? io::write_file(file, hash) : waiting.error(); !left) return left;
  std::error_code ignored;
  for (const Nanos deadline = io::monotonic_now() + kResetPatience; io::monotonic_now() < deadline;) {
    if (!exists(lock_of(file, hash), ignored)) return {};
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  std::filesystem::remove(lock_of(file, hash), ignored);
  return fail(Code::kUnavailable, "{} has not reached group 0; the change may or may not have been made",
              node->name);
}

void take_token_resets(Runtime& runtime, control::Client& client, const std::filesystem::path& file) {
  const auto look_again = [&runtime, &client, file] {
    raft::after_beats(runtime, kBeatsBetweenResets,
                      [&runtime, &client, file] { take_token_resets(runtime, client, file); });
  };
  const auto hash = io::read_file(file);
  if (!hash || !control::check_token_hash(*hash)) return look_again();
  const std::filesystem::path lock = lock_of(file, *hash);
  if (!is_locked(lock)) return look_again();
  pb::ControlCommand command;
  command.set_rotate_operator_token(*hash);
  control::describe_for_audit(command);
  command.mutable_author()->set_by("a user of a ledger node's machine");
  command.mutable_author()->set_of_provider(true);
  const auto done = [file, lock, look_again](const Result<pb::ControlResult>& result) {
    look_again();
    if (!result) return;
    spdlog::warn("the operator's token was reset from this machine");
    std::error_code ignored;
    std::filesystem::remove(file, ignored);
    std::filesystem::remove(lock, ignored);
  };
  client.submit(std::move(command), done, std::bind_front(is_locked, lock));
}

}  // namespace cw::node
