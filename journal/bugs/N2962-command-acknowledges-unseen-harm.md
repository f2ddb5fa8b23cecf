# N2962: The command `acknowledge` has no way to cover only what its user saw.

Status: fixed
Class: WRONG

**Found by.** A tester (a model) listed it as a lead, and a developer (a model) confirmed it by reading.

**Cause.** It was left of H1204. The API takes `seen_severity` and `seen_packets`, and the command passed on neither.

**Fix.** It has those two as flags. Without them it still takes the incident as it is, since it cannot know what its user last looked at.

**Test.** `test_n2962_*` in `tests/cli/commands_check.py`.
