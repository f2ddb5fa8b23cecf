# H115: After the ledger pauses for 4 s, what a busy firewall alters gets no finding, though no tap had trouble and the chain did not move.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** failures.md: while the ledgers are away, "Verdicts follow later, as far as the taps' logs reach." verdicts.md allows `late_or_injected` only after a start, a tap's trouble or a move.
- **Seen.** The firewall blocks 300 packets a second, and the cluster has one verifier. The ledger is paused for 4 s. Ten altered packets, the first in the pause and nine after it, get no finding. Their blocks are unknown.
- **Cause.** By the code: a finding past the lease makes `OwnedChain::end_step` throw the running verifier away. It begins again from its checkpoint, which has room for few of the blocked names. So the first deed itself starts the excuse.
- **Runs.** 3 of 3. 207f277 tells all ten.
- **Fix.** Keep the verifier and hold its verdicts back until the lease returns. Throw them away only if the settings did change.

**Test.** `tests/finds/core/ledger_pause_excuses_firewall_forgeries.py`, which is expected to fail.
