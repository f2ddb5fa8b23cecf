# N2685: A restore in a new folder where `init` has run makes nodes of 27175e74 set their own cluster's state aside.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** backup.md: "A restore by itself changes nothing that a tap does." A cluster of 27175e74 lost its set-up folder. This release ran `init`, and then `restore --force`, as the refusal advises.
The nodes renamed 17 files as another cluster's. An inline chain that was added after the backup forwarded nothing, and `status` said `healthy`.
It showed in 5 of 5 runs. Without the `init` it passed (1 run). It passed on d532ee2e too (1 run), so the list of elders (N2360, H604) caused it.

**Cause.** Only read. `make_draft` makes the backup's nodes elders only if the folder has no `owner`. This one has that of another cluster, which lists none.

**The earlier test.** `tests/finds/ledger/restore_after_init_drops_own_caches.py`. It needs a build of 27175e74, so CI does not run it.

**What closed it.** The backup's nodes are elders unless the folder was already this cluster's.

**Test.** `RestoreTest.N2685_*`. We did not run it without the fix. The tester's script passes.
