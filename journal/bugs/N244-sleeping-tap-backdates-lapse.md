# N244: while the verifiers were down, one moment in which a kernel tap's filter was off excused every drop since they went

Status: fixed

**Found by.** A tester (a model). `9bb1a7a` has it too.

**How it showed.** A link dropped 10 packets, and the exit's filter was deleted 6 s later. None of the drops was told, and all that time read `tap_blind`.

**Cause.** The kernel's news of a change has no time on it, so the tap dates it from when it last found none. A quiet tap looked only when it was pulled.

**Fix.** A tap that watches a chain looks at least every 200 ms. We did not date the news from the wake-up that it causes, since a paused process wakes late and cannot tell.
So after a pause the lapse still covers the pause.

**Test.** `tests/bugs/record/sleeping_tap_backdates_lapse.py` failed before.

**Cost.** Up to five more wake-ups a second for each kernel tap.
