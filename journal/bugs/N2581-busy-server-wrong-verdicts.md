# N2581: One run of the busy server's bench counted five wrong verdicts, of a kind that is not known.

Status: open
Class: WRONG

**Found by.** A developer (a model), in the third of three runs of `bench cluster --attach kernel --seconds 10 --rate 300000 --servers 1` at 7b8ace19, on a quiet machine.

**How it showed.** `wrong_verdicts` was 5. No packet was lost, and timely coverage was 99.4%. The run's `violations` and `examples` were not kept. Three runs with spells of 128 packets had none.

**Cause.** Not known. It may be the product's or the checker's.

**Test.** None.
