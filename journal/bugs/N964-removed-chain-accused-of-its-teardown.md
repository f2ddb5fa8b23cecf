# N964: a removed chain was accused of its own teardown

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** `chain remove` succeeded while the tagger was paused, or cut off from the ledgers. A second later the operator took the function down. The removed chain was told of about 1,500 drops.

**Cause.** A chain ends when its tagger hears of the removal. The command reported success as soon as the removal was saved.

**Fix.** A removal is answered like a change of path. The command waits until the tagger has confirmed it. After 6 s it says that the removal is saved but not in effect,
names the tagger, and exits 1. `chain list --removed` shows the wait until it ends. The chain is judged until then, so a function that is taken down earlier still reads `drop`.

Ending the chain at the command's time was considered and rejected. That time is on another machine's wall clock, so a wrong clock would excuse tampering from before the removal.

**Test.** `tests/bugs/kernel/removed_chain_accused_of_its_teardown.py`, cut off and paused, and `OperatorApi.RemovalIsAnsweredOnceInEffectOrNamesTheTagger`.
The tester's script ended the fault only after the command had returned. It now ends it after the same 4 s by a timer, and still fails without the fix.

**Cost.** The command takes until the tagger's next confirmation. With the tagger down it takes 6 s and exits 1, where it exited 0 at once. With `--file` that wait is for each batch.
Two tests that remove a chain while its tagger is away now expect that answer.
