# N311: behind a slow firewall, blocks with keepalives can still read `tap_overflow` 8 s after the overflow ended

Status: fixed

**Found by.** A reviewer (a model), with tests/live_check on `7bbf664`: `--attach mixed --seed 31201`.

**How it showed.** Nobody tampered. A firewall that may drop held every packet 0.6 s. Every node was paused for 7.5 s, and the witnesses' excuses ended by 76.8 s. Blocks at 80.7 and
83.3 s, and a stray of one packet at 84.4 s, still read `tap_overflow`. Promise 4 lets a tap's trouble excuse "its own time".
On the same chain, `--attach vxlan --seed 31207` on `6008b7e` gave one `late_or_injected` stray at the firewall, 9 s after such a pause.

**Cause.** Found in a played chain, where the excuse lasted as long as the stream did. A copy that a firewall blocks may stand for any copy of its group, so it took
the reason of any lapse since the group began. An earlier try had not shown it, because its firewall blocked no copy.

**Fix.** In a stream that is too long to be counted, a lapse that ended over 3 s before gives `identical_copies`, as the stream's blocks read with no lapse.
The live runs were not repeated, and their two strays were not traced. A copy that a tap missed may show only when its stream pauses, which the manual allows.

**Test.** `Keepalives.CarryNoOverflowPastItsTime`.

**Cost.** None.
