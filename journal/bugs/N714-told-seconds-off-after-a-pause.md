# N714: while a paused tap misses packets for seconds, a deed may be told in a block that is as far from it

Status: open

**Found by.** A developer (a model), in 45,000 simulated seeds from 10,000,001 at `506842e`. It was not shown on the real programs.

**How it showed.** A drop just before the exit was paused for 7.4 s was told 8 s later, of `other connections` (10045055). Injections during such a pause were told in blocks that had ended 3 and 4 s
before them (10008153, 10021955). The kind and the link were right. The drop's own block read `tap_overflow`.

**Cause.** A pause extends the limit of every packet that is awaited. The dropped packet is then still awaited when the ring fills, and is the first to spend that
lapse's budget. The last packet that the tap missed goes without, and is accused. The injections probably have the same root: a keepalive from the pause takes an arrival from after it, so its block
seems to be leaving the chain until then.

**Fix.** None. It may be the simulator's alone. A verifier ignores the pauses of a tap that has points, and the simulator's watching taps have none, so they both stall and miss packets.
Whether an inline tap that sheds packets after a pause does the same was not tested.

**Tried** by a developer (a model): on a link, a packet that has been overtaken claims only the lapses of the next 400 ms, however long the tap below stalls. The test then passed. But an honest link was told of a `drop`
where it let one packet be overtaken, the exit's whole machine paused, and the exit shed that packet as it came back. So it was not kept. The rule would be sound for packets that pass unlogged,
but only a tap in the kernel reports those, and its pauses are already ignored.

**Test.** `LongPauses.Open_N714_ADropBeforeThePauseIsToldAtItsOwnTime`.

**Cost.** None.
