# N422: in capture files, no block of an untouched stream of identical packets 1 ms apart is clean

Status: open

**Found by.** A tester (a model), with random traffic on the real programs (seeds 100183, 100339 and 300191).

**How it showed.** Without `--entry`, 0 of 3,000 packets are clean, as `no_evidence`. Before N345's fix about 2,400 were. Nothing is accused.
With `--entry` there are none either, before and after. At 2 and 5 ms that fix gave as many clean packets or more, and about as many as an entry does.

**Cause.** Not traced. Since an entry gives the same result, the likely place is how the verifier matches dense copies, and not the aligner.

**Fix.** None was tried.

**Test.** `tests/bugs/captures/dense_copies_never_clean.py`.

**Cost.** None.
