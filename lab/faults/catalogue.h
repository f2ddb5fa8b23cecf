#pragma once

#include "lab/faults/scene.h"

namespace cw::lab {

// Faults in different lanes harm different nodes, and so may overlap. One in kAll must run alone.
enum class Lane : uint8_t { kTaps, kVerifiers, kLedgers, kGateways, kAll };

struct FaultKind {
  std::string name;
  Lane lane = Lane::kAll;
  std::function<void(Scene&)> stage;
};

std::vector<FaultKind> all_fault_kinds(Attach attach);

// The ledgers' part of them. Each must begin with every replica recovered, so that no more than a minority of
// a group's disks is ever damaged.
std::vector<FaultKind> ledger_fault_kinds();

// Three ways to take a node away for one to three seconds. Each marks the scene if `ridden_out`.
void kill_for_a_while(Scene& scene, const std::string& node, bool ridden_out);
void pause_for_a_while(Scene& scene, const std::string& node, bool ridden_out);
void cut_off_for_a_while(Scene& scene, const std::string& node, bool ridden_out);

// Adds `name`_kill, `name`_pause and `name`_cut.
void add_absences(std::vector<FaultKind>& kinds, const std::string& name, Lane lane, bool ridden_out,
                  const std::function<std::string(Scene&)>& choose);

void wait_until_ledgers_whole(Scene& scene);

}  // namespace cw::lab
