# N2051: If a first `up` or `init` was refused for a typing error, the next `up` deletes every store that has since been put in that folder.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs.

**How it showed.** Promise 5, and backup.md: "Nothing is erased". On a new machine `up` was refused, since a chain named the tagger `taggr`. The settings were mended, the
three old stores moved in, and `restore --in-place` exited 0. `up` then deleted all three stores and the restore's seeds without a word, and the cluster did not form.
Moving a whole data folder's contents in, with no restore, did the same. On 2904ccd1 it showed in 3 of 3 runs with the restore, and 2 of 2 with the move. Both controls
passed.

**Cause.** Only read. `found_cluster` writes `setup-unfinished` before it checks the chains and `replicas`, and leaves it on a refusal. `restore` neither looks at the
mark nor clears it. With the mark there, the next set-up runs `remove_all` on `state`, and writes a new authority and tokens.

**Test.** `tests/finds/operators/failed_init_erases_stores.py`, which is expected to fail.
