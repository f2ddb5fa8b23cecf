# N311: behind a slow firewall, blocks with keepalives can still read `tap_overflow` 8 s after the overflow ended

Status: open

**Found by.** A reviewer (a model), with tests/live_check on `7bbf664`: `--attach mixed --seed 31201`.

**How it showed.** Nobody tampered. A firewall that may drop held every packet 0.6 s. Every node was paused for 7.5 s, and the witnesses' excuses ended by 76.8 s. Blocks at 80.7 and
83.3 s, and a stray of one packet at 84.4 s, still read `tap_overflow`. Promise 4 lets a tap's trouble excuse "its own time".
On the same chain, `--attach vxlan --seed 31207` on `6008b7e` gave one `late_or_injected` stray at the firewall, 9 s after such a pause.

**Cause.** Not traced. The manual lets a later copy be excused in place of one that a tap missed, so the excuse probably rolled along a keepalive.

**Fix.** None tried. Nothing was accused or hidden in this run.

**Test.** None yet. A played chain with such a firewall, one keepalive every 0.25 to 2 s and a witness that missed all for 2 s did not show it: its excuses ended within 0.5 s.

**Cost.** None.
