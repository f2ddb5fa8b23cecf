#include "raft/group.h"

namespace cw::raft {
namespace {

constexpr size_t kMaxWaitingReads = 100'000;
constexpr size_t kBytesPerRow = 256;        // Written bytes that count as one more row.
constexpr size_t kCommandBytesPerRow = 64;  // For the work that writes no row.

}  // namespace

Group::Group(Runtime& runtime, Store& store, GroupId id, const Address& self, const Limits& limits)
    : runtime_(runtime), replica_(store, id, self, runtime.random(), limits) {}

Status Group::load(const MachineFactory& make_machine) {
  if (Status loaded = replica_.load(); !loaded) return loaded;
  machine_ = make_machine(replica_.core().group, replica_.core().state.view());
  if (!machine_) return fail(Code::kInvalid, "there is no state machine for group {}", replica_.core().group);
  replica_.core().announce_commits = machine_->read_on_followers();
  return {};
}

Leader* Group::leader() { return leading_term_ == replica_.core().log.term() ? replica_.leader() : nullptr; }

Status Group::propose(std::string command, Runtime::Reply& done) {
  if (command.size() > kMaxCommandBytes) {
    return fail(Code::kLimit, "a command of {} bytes is over the limit of {}", command.size(),
                kMaxCommandBytes);
  }
  const Result<Index> index = leader()->propose(std::move(command));
  if (!index) return index.error();
  proposals_.push_back({*index, std::move(done)});
  return {};
}

Status Group::read(ReadDone& done) {
  if (reads_.size() >= kMaxWaitingReads) {
    return fail(Code::kUnavailable, "group {} has too many reads waiting", replica_.core().group);
  }
  reads_.push_back({leader()->request_round(), std::move(done)});
  return {};
}

Status Group::apply() {
  Core& core = replica_.core();
  if (closed_) return {};
  if (leading_term_ != 0 && leader() == nullptr) {
    stop_leading();
    machine_->set_leading(false);
  }
  if (std::exchange(installs_seen_, core.state.installs()) != core.state.installs()) machine_->reload();
  if (closed_) return {};

  const bool progress = core.commit > core.state.applied();
  Answers answers;
  Status status = apply_entries(answers);
  if (status && must_save()) status = save();
  if (status) core.log.release(core.state.applied(), std::min(core.trim, core.state.saved()));
  if (status && progress) machine_->applied();
  for (auto& [done, result] : answers) done(std::move(result));
  if (!status || closed_) return status;

  if (leading_term_ == 0 && replica_.leader() != nullptr && replica_.leader()->established() &&
      !has_more_to_apply()) {
    leading_term_ = core.log.term();
    machine_->set_leading(true);
  }
  finish_reads();
  return {};
}

// The groups of a process take turns to save, so that none of its turns is long.
void Group::tick(uint64_t ticks) {
  constexpr uint64_t kStride = 77;
  replica_.tick(ticks % kHeartbeatTicks == 0);
  idle_ticks_ = std::min(idle_ticks_ + 1, kIdleSaveTicks);
  save_due_ |= (ticks + kStride * replica_.core().group) % kSaveTicks == 0;
}

bool Group::must_save() const {
  const Core& core = replica_.core();
  return save_due_ || idle_ticks_ == kIdleSaveTicks ||
         core.state.unsaved_rows() + machine_->rows_left_out() >= core.limits.unsaved_rows ||
         core.log.bytes_between(core.state.saved(), core.state.applied()) >= core.limits.unsaved_bytes;
}

// After a snapshot nothing is unsaved, so a machine that has yet to reload is not asked.
Status Group::save() {
  SavedState& state = replica_.core().state;
  save_due_ = false;
  if (state.saved() == state.applied()) return {};
  Batch changes = state.new_changes();
  machine_->add_rows_left_out(changes);
  return state.save(state.applied(), std::move(changes));
}

void Group::close() {
  closed_ = true;
  stop_leading();
}

// A replica that is far behind goes on without a break, and so holds back its leader's entries.
Status Group::apply_entries(Answers& answers) {
  Core& core = replica_.core();
  core.log.write_out();
  size_t rows = 0;
  Status saved = machine_->failure();
  const auto apply = [&](Index index, const pb::Entry& entry) {
    Batch changes = core.state.new_changes();
    Result<std::string> result;
    if (entry.has_command()) result = machine_->apply(entry.command(), changes);
    rows += entry.command().size() / kCommandBytesPerRow;
    for (const Batch::Change& change : changes.changes()) rows += 1 + change.value.size() / kBytesPerRow;
    saved = machine_->failure();
    if (!saved) return;
    saved = machine_->defers_writes() ? core.state.defer(index, std::move(changes))
                                      : core.state.save(index, std::move(changes));
    idle_ticks_ = 0;
    save_due_ |= !entry.has_command();  // A snapshot should have the latest members and term.
    if (saved && !proposals_.empty() && proposals_.front().index == index) {
      answers.emplace_back(std::move(proposals_.front().done), std::move(result));
      proposals_.pop_front();
    }
  };
  while (saved && core.state.applied() < core.commit) {
    const Index applied = core.state.applied();
    if (rows >= core.limits.turn_rows &&
        core.log.bytes_between(applied, core.commit) < core.limits.window_bytes)
      break;
    if (Status read = core.log.read(applied + 1, applied + 1, apply); !read) return read;
  }
  return saved;
}

// A read needs a confirmed round, and then all that was committed by that time to be applied.
void Group::finish_reads() {
  const Core& core = replica_.core();
  for (Read& read : reads_) {
    if (read.round > leader()->confirmed_round()) break;
    if (read.commit == 0) read.commit = core.commit;
  }
  while (!reads_.empty() && reads_.front().commit != 0 && reads_.front().commit <= core.state.applied()) {
    const ReadDone done = std::move(reads_.front().done);
    reads_.pop_front();
    done({});
  }
}

void Group::stop_leading() {
  leading_term_ = 0;
  if (proposals_.empty() && reads_.empty()) return;
  const Error deposed = fail(Code::kUnavailable, "group {} lost its leader", replica_.core().group);
  runtime_.after(0, [deposed, proposals = std::exchange(proposals_, {}), reads = std::exchange(reads_, {})] {
    for (const Proposal& proposal : proposals) proposal.done(deposed);
    for (const Read& read : reads) read.done(deposed);
  });
}

}  // namespace cw::raft
