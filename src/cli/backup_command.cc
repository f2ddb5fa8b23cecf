#include "cli/backup_command.h"

#include <mutex>
#include <random>
#include <thread>

#include "base/text.h"
#include "cli/operator_client.h"
#include "control/cluster_state.h"
#include "control/protocol.h"
#include "os/clock.h"
#include "setup/recovery/backup.h"

namespace cw::cli {
namespace {

constexpr int kAttemptsAtAGroup = 3;
constexpr size_t kMostHeldRanges = 100'000;  // In one request. The lists after them are copied whole.

struct BackupFlags {
  std::string path;
  std::string since;
  size_t parallel = 8;
};

// Copies a cluster's groups into one file.
class Copier {
 public:
  // `base` has no groups if the backup is to be whole.
  Copier(node::BackupWriter& file, const node::Backup& base, raft::GroupId groups)
      : file_(file), base_(base), groups_(groups) {}

  // Group 0 is first, so that a chain which it calls finished has all its verdicts in the backup.
  Status copy_all(OperatorClient& client, size_t parallel) {
    if (Status copied = copy(client, control::kControlGroup); !copied) return copied;
    if (Status fits = check_base(); !fits) return fits;
    std::vector<std::jthread> threads;
    for (size_t i = 1; i < std::min<size_t>(parallel, groups_ - 1); ++i) {
      auto sibling = client.sibling(i);
      if (!sibling) return sibling.error();
      threads.emplace_back([this, own = std::move(*sibling)]() mutable { copy_the_rest(own); });
    }
    copy_the_rest(client);
    threads.clear();
    return outcome_;
  }

 private:
  Status check_base() const {
    if (base_.groups.empty()) return {};
    control::ClusterState before;
    control::ClusterState now;
    if (before.load(base_.control) && now.load(control_) && base_.groups.size() == groups_ &&
        before.settings().export_key() == now.settings().export_key())
      return {};
    return fail(Code::kInvalid, "{} is a backup of another cluster", base_.reader->name());
  }

  void copy_the_rest(OperatorClient& client) {
    std::unique_lock lock(mutex_);
    while (outcome_ && next_ < groups_) {
      const raft::GroupId group = next_++;
      lock.unlock();
      const Status copied = copy(client, group);
      lock.lock();
      if (outcome_) outcome_ = copied;
    }
  }

  // A new leader does not have the old one's copy, so the group then begins again. It does so under a new
  // name, since the old leader may come back with the rest of its own. A request for the first piece that
  // comes late begins a copy anew too, at a later moment.
  Status copy(OperatorClient& client, raft::GroupId group) {
    raft::pb::ChunkRequest first;
    if (base_.groups.contains(group)) {
      const auto& held = base_.groups.at(group).held;
      first.mutable_held()->Assign(held.begin(), held.begin() + std::min(held.size(), kMostHeldRanges));
    }
    uint32_t name = 0;
    uint64_t moment = 0;
    int attempts = kAttemptsAtAGroup;
    for (uint64_t piece = 0;;) {
      if (piece == 0) name = std::random_device()();
      const bool posts = piece == 0 && !first.held().empty();
      auto chunk = client.ask<raft::pb::Chunk>(posts ? "POST" : "GET",
                                               fmt::format("backup/{}/{}/{}", group, name, piece),
                                               posts ? &first : nullptr);
      if (chunk && piece == 0) moment = chunk->position().index();
      if (chunk && chunk->position().index() != moment)
        chunk = fail(Code::kUnavailable, "the copy of group {} was begun again", group);
      if (!chunk && --attempts == 0) return chunk.error();
      piece = chunk ? piece + 1 : 0;
      if (!chunk) continue;
      if (Status added = add(group, *chunk); !added || chunk->last()) return added;
    }
  }

  Status add(raft::GroupId group, const raft::pb::Chunk& chunk) {
    const std::scoped_lock lock(mutex_);
    Status status = group == control::kControlGroup ? node::put_rows(chunk, control_) : outcome_;
    return status ? file_.add(group, chunk) : status;
  }

  node::BackupWriter& file_;
  const node::Backup& base_;
  const raft::GroupId groups_;
  raft::MemoryStore control_;

  std::mutex mutex_;  // Of the file and these two.
  raft::GroupId next_ = 1;
  Status outcome_;
};

Result<int> back_up(OperatorClient& client, const BackupFlags& flags) {
  node::BackupReader earlier;
  Result<node::Backup> base = node::Backup();
  if (!flags.since.empty()) {
    const Status opened = earlier.open(flags.since);
    base = opened ? node::Backup::check(earlier) : opened.error();
  }
  const auto status = base ? client.ask<pb::ClusterStatus>("GET", "status") : base.error();
  if (!status) return status.error();
  const Nanos began = io::wall_now();
  node::BackupWriter file;
  Status done = file.open(flags.path, began, base->label.sum);
  if (done) done = Copier(file, *base, status->groups_size()).copy_all(client, flags.parallel);
  const auto size = done ? file.finish() : done.error();
  if (!size) return size.error();
  pb::BackupSummary summary;
  summary.set_bytes(*size);
  summary.set_made_at(format_time(began));
  client.print(
      summary,
      fmt::format("{}{} holds all that was saved before {} ({} bytes)\nIt holds the chains' "
                  "keys too, so keep it secret.\n",
                  flags.path,
                  flags.since.empty() ? "" : fmt::format(", with {} and any that it builds on,", flags.since),
                  summary.made_at(), *size));
  return 0;
}

}  // namespace

void add_backup_command(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();
  CLI::App& backup = *app.add_subcommand("backup", "Copy a running cluster's verdicts and state to one file");
  backup.add_option("FILE", flags->path, "The file to create")->required();
  backup
      .add_option("--since", flags->since,
                  "Leave out the verdicts that this earlier backup has. A restore needs both")
      ->type_name("FILE");
  backup.add_option("--parallel", flags->parallel, "How many groups to copy at once")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  on_operator_run(backup, [flags](OperatorClient& client) { return back_up(client, *flags); });
}

}  // namespace cw::cli
