# K110: some things have never been checked, such as Raft's rule at the size where the old one fails, and the `MemErrors` path

Status: open

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** The last round's closing notes list them.

**Judgement.** These are gaps, not faults. This review ran none of them, and so cannot close any.

**Test.** None.
