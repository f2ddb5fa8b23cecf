#pragma once

#include <map>
#include <tuple>

#include "base/verdict.h"

namespace cw::verify {

void write_finding(Writer& out, const Finding& finding);
Finding read_finding(Reader& in);

// Makes an injection more of a drop that has been told, and lists `inject` among its other readings.
void read_as_late(Finding& injection);

// What the evidence has shown about the packets of one block, or about some strays.
class Notes {
 public:
  void add(Finding finding);
  void add(const Notes& other);
  Notes only_findings() const;
  Notes only_doubt() const;
  Notes take_findings();  // What is left still spoils its block.

  // Its findings may instead lie in so many blocks of its flow before and after it.
  void widen(uint32_t before, uint32_t after);

  // Some packet cannot be vouched for. Of several reasons, the one that says most is kept.
  void doubt(Reason reason, std::string_view where = {});

  // The same, for a packet that a finding is or will be about.
  void doubt_harmed() { harmed_ = true; }

  void count_blocked(std::string_view function);

  bool has_blocked(std::string_view function) const { return blocked_.contains(function); }
  bool has_findings() const { return !findings_.empty(); }
  bool has_doubt() const { return reason_ != Reason::kNone; }
  bool may_hold_harm() const {
    return has_doubt() || (harmed_ && !has_findings());
  }  // Of another block's finding.
  bool spoil() const { return has_findings() || harmed_ || reason_ != Reason::kNone; }

  // Whether it may lack findings. Copies that it shares with other blocks do not make it so.
  bool hides_a_doubt() const { return reason_ != Reason::kNone && reason_ != Reason::kIdenticalCopies; }

  // Each sets its part of a verdict, whose `flow` and `block` must be set.
  void tell_policy(Verdict& verdict) const;
  void tell_findings(Verdict& verdict) const;
  void tell_doubt(Verdict& verdict) const;

  void write(Writer& out) const;
  static Notes read(Reader& in);

  bool operator==(const Notes&) const = default;

  uint32_t extras = 0;  // The packets that a stray record counts.
  uint32_t policy_sends = 0;
  uint32_t silenced = 0;
  bool is_suspect = false;  // As in Verdict.

 private:
  std::map<std::tuple<Kind, std::string, std::optional<Connection>, bool, bool>, Finding> findings_;
  uint32_t before_ = 0;
  uint32_t after_ = 0;
  std::map<std::string, uint32_t, std::less<>> blocked_;  // By function.
  Reason reason_ = Reason::kNone;
  std::string where_;
  bool harmed_ = false;
};

}  // namespace cw::verify
