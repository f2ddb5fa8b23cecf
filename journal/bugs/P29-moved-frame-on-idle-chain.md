# P29: On an idle chain, a held frame that leaves in another VLAN leaves no trace.

Status: fixed
Class: CLEAN

**Found by.** A study (a model), while fixing [N3480](N3480-held-frame-follows-copy-to-vlan.md).

**Cause.** The witness reports such a frame as a lapse, which only spoilt the blocks of that moment. A frame that was held for seconds belongs to a block that has its verdict, and an idle chain has no other.

**Fix.** Each such lapse gives an `unchecked_change` stray, as a time that a tap did not watch does (`LostTime::add`).

**Cost.** A stray each half second while it goes on.

**Test.** `Unchecked.N3480_AHeldFrameThatMovesIsToldOfOnAnIdleChain`. It failed without the fix.
