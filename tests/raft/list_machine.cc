#include "tests/raft/list_machine.h"

#include <algorithm>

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
  changes.put(key, std::string(command));
  return std::to_string(length_);
}

void ListMachine::reload() {
  ++record_.reloads;
  load();
}

void ListMachine::set_leading(bool leading) {
  if (leading == leading_) record_.violations.emplace_back("a machine was told twice whether it leads");
  leading_ = leading;
}

std::vector<std::string> ListMachine::commands() const {
  std::vector<std::string> commands;
  (void)state_.scan("", "", [&](std::string_view, std::string_view command) {
    commands.emplace_back(command);
    return true;
  });
  return commands;
}

void ListMachine::load() {
  const std::vector<std::string> saved = commands();
  length_ = saved.size();
  if (std::ranges::mismatch(saved, record_.groups[group_].commands).in1 != saved.end()) {
    record_.violations.push_back(fmt::format("group {} loaded a state that was never applied", group_));
  }
}

}  // namespace cw::raft::test
