# N714: while a paused tap misses packets for seconds, a deed may be told in a block that is as far from it

Status: fixed

**Found by.** A developer (a model), in 45,000 simulated seeds from 10,000,001 at `506842e`. It was not shown on the real programs.

**How it showed.** A drop just before the exit was paused for 7.4 s was told 8 s later, of `other connections` (10045055). Injections during such a pause were told in blocks that had ended 3 and 4 s
before them (10008153, 10021955). The kind and the link were right. The drop's own block read `tap_overflow`.

**Cause.** A pause extends the limit of every packet that is awaited. The dropped packet is then still awaited when the ring fills, and is the first to spend that
lapse's budget. The last packet that the tap missed goes without, and is accused. The injections probably have the same root: a keepalive from the pause takes an arrival from after it, so its block
seems to be leaving the chain until then.

**Fix.** The verifier decides by counts, and a gap covers only the packets of its own time ([recovering-runs.md](../recovering-runs.md)).

**Test.** `LongPauses.N714_ADropBeforeThePauseIsToldAtItsOwnTime`.
