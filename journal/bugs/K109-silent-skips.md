# K109: tests are skipped without failing where root, a user namespace or the public captures are missing

Status: open

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** A green run does not say that they ran.

**Judgement.** Skipping is right for a user without the privilege, and ctest lists each skip. But nothing fails a release's run that skipped them. Two
new tests of the gates also skip if the machine pauses them.

**Test.** None: it depends on the machine. Read ctest's list of tests that did not run.
