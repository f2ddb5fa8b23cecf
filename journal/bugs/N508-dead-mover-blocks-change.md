# N508: a change that replaced a witness waited for it, if it had moved and died

Status: fixed

**Found by.** A tester (a model), on the real programs. N415's fix caused it.

**How it showed.** A change replaced one witness by another, which was down. The first moved, and died before it confirmed. The second returned, but the chain stayed on the first, and no packet passed.

**Cause.** The move goes ahead of the waiting change, and only the moved tap's word ended it.

**Fix.** A move waits at most 3 s for a tap that the change behind it does not have. Moving such a tap at once would have brought N415's loss back.

**Test.** `tests/bugs/operator/dead_mover_blocks_change.py`.

**Cost.** Until the change takes effect, packets go to the dead tap's new address, even if its old process still runs.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
