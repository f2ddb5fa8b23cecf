# N2603: A change of path while the edge server is cut off discards the chain's whole backlog, with the tampering in it (H310).

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** chains.md says "Each log is judged by the settings of its time, whichever verifier has the chain and however far behind it is", and lets a new path cost only the last 3 s of drops.
The server with the tagger, exit and verifier is cut off for 17 s. After 10 s the first function is removed. A link between two other, healthy witnesses has altered 40 packets, from 9 to 5 s before the change.
None gets a finding, and one `settings_changed` record stands for 19 s (6 runs of 6). No log was lost. Without the change all 40 are told (1 run).
Inserting a first function did the same (1 run). 27175e74 told none either (1 run), so this is what is left of H310.

**Cause.** By reading: the heir had no lease, so it dates the change by the first log that has a successor. The witnesses' places in the path have changed, so that is a cut-off tap's, which is too late to agree with the date.
`OwnedChain::stale_from` is then `kLongAgo`, and at the first finding `end_step` drops the verdicts and ends the path. That fits two more runs: removing a later function lost nothing, and with all taps cut off every new path did.

**Test.** `tests/finds/history/new_path_discards_heirs_backlog.py`.
