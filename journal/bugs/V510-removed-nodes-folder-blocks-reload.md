# V510: A removed node's leftover folder makes `upgrade check` fail, which also refuses every reload

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Promise.** runbooks.md, Roll back: restore the earlier backup, "and roll back once `status` is `healthy`".

**Cause.** `check_stored_editions` (setup/stored_edition.cc) reads every folder in `state/`, also of nodes that the machine no longer runs. Their caches never change again, and their certificates stay beside them. The error advises installing the later release.

**Fix.** Check only the nodes that the settings or the running `up` have.

**Elsewhere** (read). The same test refuses an edition that is too early. So any machine that ever had a node removed, or renamed as in V501, will refuse every reload two editions later.

**Test.** None in this repository fails for it yet.
