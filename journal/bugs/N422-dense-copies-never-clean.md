# N422: in capture files, no block of an untouched stream of identical packets 1 ms apart is clean

Status: fixed

**Found by.** A tester (a model), with random traffic on the real programs (seeds 100183, 100339 and 300191).

**How it showed.** Without `--entry`, 0 of 3,000 packets are clean, as `no_evidence`. Before N345's fix about 2,400 were. Nothing is accused.
With `--entry` there are none either, before and after. At 2 and 5 ms that fix gave as many clean packets or more, and about as many as an entry does.

**Cause.** The verifier spoils every block of a stream of copies that has no pause for a second, since a live verdict cannot wait for its count. A file's can.

**Fix.** N370's census counts such a stream to its end, so `verify` tells the verifier that length alone spoils nothing. If the count is off, or one copy may have made up for the loss of another,
no block of the stream is vouched for. In 441 honest random chains, clean packets rose from 118,605 to 140,758.
In 4,800 fresh chains, none of 2,663 harmed blocks was vouched for, and none of 2,137 honest chains was accused.

**Test.** `tests/bugs/captures/dense_copies_never_clean.py`; and `random_copies.py` for harm in such streams.

**Cost.** That stream's verdicts, and all behind them, are printed only when it ends.
