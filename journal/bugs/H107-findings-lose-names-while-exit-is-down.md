# H107: Findings between healthy taps lose their connections if the exit is down for over ten seconds.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** verdicts.md: a finding names no connection only "if the packet may be any of several connections', or is behind a NAT".
- **Seen.** The exit is down for 13 s. All 240 injections between two healthy witnesses are told, but 28 to 39 name no connection. One run with a single chain, no `may_drop` and forged connections of their own lost none.
- **Cause.** Not traced. The likely one: the backlog goes through the core in one step, and `Recovery::forget` drops the runs older than `kLongestReplay` (10 s) before the tap has answered `Given::name`.
- **Runs.** 3 of 3. 207f277 does not have it.
- **Fix.** Forget no run that a finding still needs for its name (`Attribution::named_through`).

**Test.** `tests/finds/core/findings_lose_names_while_exit_is_down.py`, which is expected to fail.
