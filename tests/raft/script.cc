#include "tests/raft/script.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "raft/seed.h"

namespace cw::raft::test {

Script::Script(int size, Limits limits) : limits_(limits), replicas_(size) {
  std::set<int> everyone;
  Addresses founders;
  for (int i = 0; i < size; ++i) {
    everyone.insert(i);
    founders.push_back(std::to_string(i));
  }
  for (const int i : everyone) {
    disks_.push_back(std::make_unique<sim::Disk>(i));
    EXPECT_TRUE(seed_group(disk(i), 0, founders));
    restart(i);
    step(i);
  }
  poll(kA);
  talk(everyone);
  for (const int i : everyone) EXPECT_FALSE(core(i).recovering);
}

bool Script::committed(const std::string& command) const {
  return std::ranges::any_of(committed_,
                             [&](const auto& entry) { return entry.second.command() == command; });
}

void Script::restart(int i) { restart_from(i, disk(i).image()); }

void Script::restart_from(int i, const sim::Disk::Image& image) {
  disk(i).restore(image);
  replicas_[i] = std::make_unique<Replica>(disk(i), 0, std::to_string(i), dice_.next(), limits_);
  EXPECT_TRUE(replicas_[i]->load());
}

Index Script::propose(int i, std::string command) {
  return *replicas_[i]->leader()->propose(std::move(command));
}

Script::Letters Script::step(int i, bool sync) {
  Replica& replica = *replicas_[i];
  replica.flush();
  while (sync && replica.needs_sync()) {
    replica.sync_started();
    EXPECT_TRUE(disk(i).sync());
    replica.sync_finished();
    replica.flush();
  }
  apply(i);
  Letters letters;
  for (Outgoing& outgoing : std::exchange(core(i).outbox, {})) {
    letters.push_back({i, std::stoi(outgoing.to), std::move(outgoing.message)});
  }
  return letters;
}

void Script::apply(int i) {
  Core& own = core(i);
  EXPECT_TRUE(own.log.read(own.state.applied() + 1, own.commit, [&](Index index, const pb::Entry& entry) {
    const pb::Entry& first = committed_.emplace(index, entry).first->second;
    EXPECT_EQ(first.DebugString(), entry.DebugString()) << "two entries were committed at " << index;
    Batch changes = own.state.new_changes();
    changes.put(std::to_string(index), entry.command());
    EXPECT_TRUE(own.state.save(index, std::move(changes)));
  }));
  own.log.release(own.state.applied(), own.trim);
}

void Script::deliver(Letter letter) {
  replicas_[letter.to]->receive(std::to_string(letter.from), letter.message);
}

void Script::deliver_to(int to, const Letters& letters) {
  for (const Letter& letter : letters) {
    if (letter.to == to) deliver(letter);
  }
}

Script::Letters Script::talk(const std::set<int>& side, const Filter& pass) {
  for (const int i : side) {
    if (leads(i)) replicas_[i]->tick(true);
  }
  Letters undelivered;
  for (bool quiet = false; !std::exchange(quiet, true);) {
    for (const int i : side) {
      for (Letter& letter : step(i)) {
        if (!side.contains(letter.to) || (pass && !pass(letter))) {
          undelivered.push_back(std::move(letter));
          continue;
        }
        deliver(std::move(letter));
        quiet = false;
      }
    }
  }
  return undelivered;
}

void Script::wait(const std::set<int>& side) {
  for (int tick = 0; tick < 5 * kSilenceTicks; ++tick) {
    for (const int i : side) {
      if (!leads(i)) replicas_[i]->tick(true);
    }
    talk(side);
  }
}

void Script::poll(int i) {
  const auto polls = [](const Outgoing& outgoing) { return outgoing.message.vote_request().poll(); };
  for (int tick = 0; tick < kSilenceTicks && std::ranges::none_of(core(i).outbox, polls); ++tick) {
    replicas_[i]->tick(false);
  }
}

void Script::elect(int candidate, const std::set<int>& side) {
  replicas_[candidate]->campaign();
  talk(side, [](const Letter& letter) { return !letter.message.has_append(); });
}

}  // namespace cw::raft::test
