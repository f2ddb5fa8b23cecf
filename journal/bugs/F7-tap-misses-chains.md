# F7: a tap that caught up got only the first 512 KiB of its chains, for good

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `ledger/tap_misses_chains`, with an empty disk or after a few seconds down.

**Cause.** Pages go by the records' revisions, but a tap was taken to be up to date once it had passed the last revision that
concerned it. A change that concerned only a verifier put the records past that.

**Fix.** Every change to a chain raises its taps' revision, and only waking them is still spared. The controller had the same
mistake: it took a tap between two pages to have confirmed a record that it had not been sent. It now asks for the record's own
revision. A cache that the old fault left short stays so until its chains change or the file is removed.

**Test.** `Agent.ATapWithAnEmptyDiskGetsEveryPageAfterChangesThatDidNotConcernIt`.

**Cost.** A tap gets a record again, at its next sync, after a change that only its verifier needed.
