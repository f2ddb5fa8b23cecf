# N603: a removed chain's loss between two restores is untold if its VNI was reused

Status: fixed

**Found by.** A developer (a model), in what N504 left. Shown in the simulator only.

**How it showed.** A chain was live in the first backup and removed in the second. Between the restores it ran, was removed, and another chain took
its VNI. After the second restore its list counts as whole, against promise O22.

**Cause.** Gateways and taps remember one chain for each VNI, so the new chain's version replaces the old one's.

**Fix.** When another chain takes a VNI, a gateway or tap keeps the earlier chain's tenure by its id, marked `displaced`. After a restore that can only raise the
chain's version or mark its list as cut short. It never decides who has the VNI. Only chains that were live at a restore are kept, which bounds the memory.

**Test.** `Recovery.ARemovedChainHasLostItsTailThoughItsVniWasReused`.

**Cost.** One field in a tenure, and one record in the cache for each such chain.
