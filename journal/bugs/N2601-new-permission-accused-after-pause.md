# N2601: A function that gets a permission while its witness is paused or cut off is accused of every use of it.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** Promise 4, and chains.md: "give it a permission, 2 s before you rely on that", and "a witness is blind until it hears of a new `trailer`".
A witness is paused for 13 s. After 5 s its function is given `trailer`; the command exits 1, and the change stands. From 3 to 6 s later it adds 30 trailers, and all 30 are told as `modify` (6 runs of 6).
Without the pause there is no finding (2 runs of 2). A full cut did the same (1 run). A cut from the ledger alone read `tap_blind` (1 run). It is a regression: 27175e74 had no finding (1 run).

**Cause.** `Grants::apply` fills `relied_on_` only once the core's time has reached the change. The core stands where the witness fell silent,
and the witness's backlog comes as a long run, which begins before the change. So `Recovery::is_lost` is asked about that run before `outdated_at` knows of the permission.

**Fix.** What a witness lacks is worked out for every known change, however far the core has come. No run is read while a log may yet date a change.

**Test.** `AWitnessThatIsCutOff.N2601_*`. We did not run it without the fix. The tester's script passed on the real programs with the fix.
