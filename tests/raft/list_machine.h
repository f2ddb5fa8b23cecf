#pragma once

#include <map>

#include "raft/state_machine.h"

namespace cw::raft::test {

// What every replica of a group must agree on, kept where no fault reaches it.
struct History {
  std::vector<std::string> commands;  // As first applied by anyone.
  size_t shown = 0;                   // The longest list that a client has been told of.
};

struct Record {
  std::map<GroupId, History> groups;
  std::vector<std::string> violations;
  int reloads = 0;
  std::function<void(GroupId, std::string_view command)> on_commit;  // When it is first applied.
};

// A list of commands. It answers each with the list's new length, and checks itself against the record.
// That of an odd group defers its writes, and leaves out every second row.
class ListMachine final : public StateMachine {
 public:
  ListMachine(GroupId group, const View& state, Record& record);

  Result<std::string> apply(std::string_view command, Batch& changes) override;
  bool defers_writes() const override { return group_ % 2 == 1; }
  size_t rows_left_out() const override { return left_out_.size(); }
  void add_rows_left_out(Batch& changes) override;
  void reload() override;
  void set_leading(bool leading) override;

  size_t length() const { return length_; }
  bool leading() const { return leading_; }
  std::vector<std::string> commands() const;

 private:
  void load();

  GroupId group_;
  const View& state_;
  Record& record_;
  size_t length_ = 0;
  std::map<std::string, std::string> left_out_;
  bool leading_ = false;
};

}  // namespace cw::raft::test
