#include "raft/host.h"

#include "raft/driver.h"
#include "raft/framing.h"

namespace cw::raft {

Host::Host(Runtime& runtime, Store& store, HostOptions options)
    : driver_(std::make_unique<Driver>(runtime, store, std::move(options))) {
  runtime.serve(kFindLeaderMethod, [this](std::string request, const Runtime::Reply& reply) {
    const auto group = framing::take_group(request);
    reply(group ? Result<std::string>(hint(*group)) : group.error());
  });
  raft::serve<pb::ChunkRequest, pb::Chunk>(*this, kCopyMethod, std::bind_front(&Host::copy, this));
  driver_->start();
}

Host::~Host() = default;

Status Host::join(GroupId group, const Addresses& founders) { return driver_->join(group, founders, {}); }

Status Host::join_after(GroupId group, Milestone passed) { return driver_->join(group, {}, passed); }

Status Host::leave(GroupId group) { return driver_->leave(group); }

void Host::write_off(const Address& member) { driver_->write_off(member); }

void Host::propose(GroupId group, std::string command, Runtime::Reply done) {
  const auto led = led_group(group);
  const Status taken = led ? (*led)->propose(std::move(command), done) : led.error();
  if (taken) return driver_->wake(group);
  driver_->runtime().after(0, [done = std::move(done), taken] { done(taken.error()); });
}

void Host::read(GroupId group, std::function<void(Status)> done) {
  const auto led = led_group(group);
  const Status taken = led ? (*led)->read(done) : led.error();
  if (taken) return driver_->wake(group);
  driver_->runtime().after(0, [done = std::move(done), taken] { done(taken); });
}

Status Host::change_members(GroupId group, const Addresses& voters) {
  auto target = checked_voters(voters);
  if (!target) return target.error();
  const auto led = led_group(group);
  if (!led) return led.error();
  (*led)->leader()->change_members(std::move(*target));
  driver_->wake(group);
  return {};
}

Status Host::transfer_leadership(GroupId group, const Address& successor) {
  const auto led = led_group(group);
  if (!led) return led.error();
  driver_->wake(group);
  return (*led)->leader()->hand_over(successor);
}

void Host::exercise_disks(GroupId group) {
  const auto led = led_group(group);
  if (!led) return;
  (*led)->leader()->exercise_disks();
  driver_->wake(group);
}

void Host::run_long(Nanos length, Runtime::Task task) {
  driver_->warn_busy(length / kTick) ? driver_->runtime().after(0, std::move(task)) : task();
}

void Host::serve(Method method, Handler handler) {
  driver_->runtime().serve(
      method, [this, handler = std::move(handler)](std::string request, Runtime::Reply reply) {
        const auto group = framing::take_group(request);
        if (!group) return reply(group.error());
        if (!leads(*group)) return reply(framing::reply(hint(*group), framing::Reply::kHint));
        handler(*group, std::move(request), [reply = std::move(reply)](Result<std::string> answer) {
          if (!answer) return reply(std::move(answer));
          reply(framing::reply(std::move(*answer), framing::Reply::kAnswer));
        });
      });
}

StateMachine* Host::machine(GroupId group) const {
  Group* found = driver_->find(group);
  return found == nullptr ? nullptr : &found->machine();
}

bool Host::leads(GroupId group) const {
  Group* found = driver_->find(group);
  return found != nullptr && found->leader() != nullptr;
}

bool Host::seems_to_lead(GroupId group) const {
  return leads(group) && driver_->find(group)->leader()->has_heard_quorum_lately();
}

std::optional<ReplicaStatus> Host::status(GroupId group) const {
  Group* found = driver_->find(group);
  if (found == nullptr) return std::nullopt;
  ReplicaStatus status = found->replica().status();
  status.leading = leads(group);
  return status;
}

std::vector<GroupId> Host::groups() const { return driver_->ids(); }

Status Host::health() const { return driver_->health(); }

Result<Group*> Host::led_group(GroupId group) const {
  if (!leads(group)) return fail(Code::kUnavailable, "{} does not lead group {}", driver_->address(), group);
  return driver_->find(group);
}

// The read shows that the copy holds all that was acknowledged before it began.
void Host::copy(GroupId group, const pb::ChunkRequest& request,
                const std::function<void(Result<pb::Chunk>)>& answer) {
  read(group, [=, this](const Status& current) {
    const auto led = current ? led_group(group) : current.error();
    if (!led) return answer(led.error());
    if (Status saved = request.number() == 0 ? (*led)->save() : Status(); !saved)
      return answer(saved.error());
    Runtime& runtime = driver_->runtime();
    runtime.after(Copies::kPatience + kSecond, [this, group, &runtime] {
      if (Group* found = driver_->find(group)) found->copies().drop_idle(runtime.now());
    });
    answer((*led)->copies().read((*led)->replica().core(), request, runtime.now()));
  });
}

std::string Host::hint(GroupId group) const {
  pb::Hint hint;
  if (const auto known = status(group)) {
    hint.set_term(known->term);
    hint.set_leader(known->leader);
    hint.mutable_voters()->Assign(known->voters.begin(), known->voters.end());
  }
  return hint.SerializeAsString();
}

}  // namespace cw::raft
