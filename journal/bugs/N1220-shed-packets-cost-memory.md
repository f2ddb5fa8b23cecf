# N1220: a packet that a tap sheds costs the verifier nearly four times the memory that it should

Status: fixed
Class: OTHER

**Found by.** A developer (a model), when the old tests were run on the verifier that decides by counts. 207f277 passes them.

**How it showed.** In a simulated flood of which one tap sheds much, the heap's peak grew by 378 bytes for each shed packet. The test allows 100.

**Cause.** The old verifier kept such packets in batches. The core holds each as an entry of its own until its limit has passed. Its cap on entries still bounds the total.

**First idea.** Entries that a gap covers whole could be settled as they come.

**Fix.** Only the last 4,096 packets that gaps have paid for are kept by name, which left 163 bytes. The rest went with [smaller entries](../single-packets-in-the-core.md).

**Test.** `Shedding.N1220_CostsLittleMemory`.
