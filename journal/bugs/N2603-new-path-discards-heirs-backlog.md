# N2603: A change of path while the edge server is cut off discards the chain's whole backlog, with the tampering in it (H310).

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** chains.md says "Each log is judged by the settings of its time, whichever verifier has the chain and however far behind it is", and lets a new path cost only the last 3 s of drops.
The server with the tagger, exit and verifier is cut off for 17 s. After 10 s the first function is removed. A link between two other, healthy witnesses has altered 40 packets, from 9 to 5 s before the change.
None gets a finding, and one `settings_changed` record stands for 19 s (6 runs of 6). No log was lost. Without the change all 40 are told (1 run).
Inserting a first function did the same (1 run). 27175e74 told none either (1 run), so this is what is left of H310.

**Cause.** The heir had no lease, so it dates the change by the first log that has a successor. The witnesses' places in the path have changed, so that is a cut-off tap's, which is too late to agree with the date.
`OwnedChain::stale_from` is then `kLongAgo`, and at the first finding `end_step` drops the verdicts and ends the path. That fits two more runs: removing a later function lost nothing, and with all taps cut off every new path did.

**Fix.** A tap whose log has no successor says when that ended, and that dates the change too. The verifier waits for a log that agrees with the date. What comes after it is a gap, so no step is thrown away with the true findings in it. If every tap was cut off too, the change has no date: that is [N2604](N2604-wrong-clock-backdates-permission.md).

**Test.** `AChange.N2603_*`. We did not run it without the fix. The tester's script passed on the real programs with the fix.
