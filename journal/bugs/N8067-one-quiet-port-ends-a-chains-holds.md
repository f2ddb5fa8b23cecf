# N8067: One nearly silent port that cannot be held takes every clean block from its chain.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of e2e307a6. The figures of how it showed are that model's, not our own runs.

**How it showed.** One port had 2,000 packets/s. A second had an empty nftables ingress chain, and a frame every 1.5 s. No block was clean, even when `select` left those frames out. On 0.7.0, 98 to 99% were.

**Cause.** [V306](V306-unholdable-point-is-held.md)'s fix barred the whole chain for 2 s after any surveyed frame that found an obstacle.

**Fix.** A point's obstacle always stops its own frames from being held, but the other points' only while the chain lacks credit. Each surveyed, gated frame earns one credit if its point has no obstacle, and costs four if it has. A chain keeps at most 256, and needs 64.
So the bar stands where over a fifth of the frames cannot be held. A chain begins with none, so one with two busy points still holds nothing from its first frame. The fifth is a choice, and was not tuned.

We first tried 64 and 8. Then V306's script warned more than once, and read 58% clean with 80% of its frames unholdable, though no packet was harmed. We take it that short bursts at the good port lifted the bar. With the larger numbers it warns once.
To count only gated frames would have mended only the case with `select`. To drop the bar would have made `status` flicker, and let many unheld frames show a link the spells.

**Cost.** Below that share, a few frames pass the spells unheld, as in 0.7.0, and `status` does not name their port. A surveyed frame costs one more look at an array, which was not measured. The warning still names no interface.

**Test.** `ShapeTest.N8067_*`. Without the fix it saw no frame held in 45 s. `tests/bugs/plane/one_quiet_port_ends_a_chains_holds.py` read 0% clean before the fix, and 96% after it, with `--select` too. It ran once each way, and has no mark.
