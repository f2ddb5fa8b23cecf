# N7702: Once, on a starved machine, an upgrade whose taps start slowly left packets of unknown contents.

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), in one run of `rollout_meets_faults.py --slow-start` at a load of 120 on 32 cores.

**How it showed.** 2,517 of 41,533 packets read `tap_blind`. The script's audit of 2,420 deeds found no wrong answer. Two more runs passed, at a like load.

**Cause.** That run was never traced. A model that read the code took it for [N7551](N7551-slow-handover-drops-an-instance.md), which a slow start does cause, with the same `tap_blind`.
On a starved machine the audit before a handover could also be late, which cost every log ([R811](R811-a-slow-handover-costs-every-log.md)).

**Fix.** Theirs.

**Test.** Theirs, and `Fixed_N6450_rollout_meets_faults--slow-start`, unchanged.
