#include "tests/raft/list_machine.h"

#include <algorithm>
#include <ranges>

namespace cw::raft::test {

ListMachine::ListMachine(GroupId group, const View& state, Record& record)
    : group_(group), state_(state), record_(record) {
  load();
}

Result<std::string> ListMachine::apply(std::string_view command, Batch& changes) {
  std::vector<std::string>& agreed = record_.groups[group_].commands;
  if (length_ == agreed.size()) {
    agreed.emplace_back(command);
    if (record_.on_commit) record_.on_commit(group_, command);
  }
  if (length_ >= agreed.size() || agreed[length_] != command) {
    record_.violations.push_back(fmt::format("group {} applied two commands at place {}", group_, length_));
  }
  std::string key;
  append_ordered(key, length_++);
  if (defers_writes() && length_ % 2 == 0) {
    left_out_[key] = command;
  } else {
    changes.put(key, std::string(command));
  }
  return std::to_string(length_);
}

void ListMachine::add_rows_left_out(Batch& changes) {
  for (const auto& [key, command] : std::exchange(left_out_, {})) changes.put(key, command);
}

void ListMachine::reload() {
  ++record_.reloads;
  left_out_.clear();
  load();
}

void ListMachine::set_leading(bool leading) {
  if (leading == leading_) record_.violations.emplace_back("a machine was told twice whether it leads");
  leading_ = leading;
}

std::vector<std::string> ListMachine::commands() const {
  std::map<std::string, std::string> rows = left_out_;
  (void)state_.scan("", "", [&](std::string_view key, std::string_view command) {
    rows.emplace(key, command);
    return true;
  });
  const auto commands = std::views::values(rows);
  return {commands.begin(), commands.end()};
}

void ListMachine::load() {
  const std::vector<std::string> saved = commands();
  length_ = saved.size();
  if (std::ranges::mismatch(saved, record_.groups[group_].commands).in1 != saved.end()) {
    record_.violations.push_back(fmt::format("group {} loaded a state that was never applied", group_));
  }
}

}  // namespace cw::raft::test
