# N603: a removed chain's loss between two restores is untold if its VNI was reused

Status: open

**Found by.** A developer (a model), in what N504 left. Shown in the simulator only.

**How it showed.** A chain was live in the first backup and removed in the second. Between the restores it ran, was removed, and another chain took
its VNI. After the second restore its list counts as whole, against promise O22.

**Cause.** Gateways and taps remember one chain for each VNI, so the new chain's version replaces the old one's.

**Fix.** None. They would have to remember each removed chain's last version by its id, with a bound on that memory. That changes their caches and
what they tell after a restore, and was not built for lack of time to test it.

**Test.** `Recovery.Open_N603_ARemovedChainHasLostItsTailThoughItsVniWasReused`.

**Cost.** None yet.
