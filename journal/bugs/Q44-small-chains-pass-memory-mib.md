# Q44: many small chains take a verifier past `memory_mib`

Status: open
Class: CRASH

**Found by.** A reviewer (a model), in the entry of K59. A tester (a model) showed it on 144d76e4.

**How it showed.** A dead function on 600 chains of 30 packets/s grew a verifier with 48 MiB from 34 to 375 MiB. Under a `ulimit` of 320 MiB it aborted.

**Cause.** A chain under 640 KiB was never made to give up, and there was no limit on the number of counts, at 350 KB each.

**Done.** Such chains take turns. The oldest is set aside when memory is short, and one that has caught up gives way to one that waits. A turn reserves the chain's last size, so it is not ended before it has told anything, which is how K59's attempt failed.
Counts get half of the memory at most, and each reserves 320 KiB as it begins. Saving a core no longer asserts that zlib had memory.

| Step | The verifier grew by, MiB |
|---|---|
| Before | 341 |
| Turns | 158 |
| A chain with a turn's backlog is not counted | 140, of which 110 were live |
| A waiting chain forgets what it has told, its checkpoint counts, and freed pages go back at once | 87 |

**Cost.** Small chains that do not fit are late, where they used to pass the limit. That holds for honest ones too.

**Left.** That is still nearly twice the setting. Under the `ulimit` the verifier still aborted after 10 s, with 135 MB in use and 324 MB mapped: its threads' stacks take 110 MB of that limit, and each of the allocator's arenas keeps what it has mapped.
The default now leaves out what is mapped at the start. With that it lived through one run of two. With `MALLOC_CONF=narenas:1` it lived through one of one, at 268 MB mapped; we did not measure what that costs.
The sink's copy of each checkpoint is only guessed at, and nothing catches `bad_alloc`.

**Test.** `SmallChains.Q44_*`, whose verifier held 40 MB for 12 MiB without the turns. `tests/bugs/core/small_chains_pass_memory_mib.py` passes, and is expected to fail with `--limit`.
