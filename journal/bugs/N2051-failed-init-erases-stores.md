# N2051: If a first `up` or `init` was refused for a typing error, the next `up` deletes every store that has since been put in that folder.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs.

**How it showed.** Promise 5, and backup.md: "Nothing is erased". On a new machine `up` was refused, since a chain named the tagger `taggr`. The settings were mended, the
three old stores moved in, and `restore --in-place` exited 0. `up` then deleted all three stores and the restore's seeds without a word, and the cluster did not form.
Moving a whole data folder's contents in, with no restore, did the same. On 2904ccd1 it showed in 3 of 3 runs with the restore, and 2 of 2 with the move. Both controls
passed.

**Cause.** A refused first set-up left its mark, and with the mark there the next one removed all of `state`.

**Fix.** A refusal takes the mark away, and so does a restore. Starting over removes only seeds, and is refused if the folder holds a store.

**Test.** `RestoreTest.N2051_*` and `SetupTest.N2051_*`. The tester's script passes, with and without `--control`.
