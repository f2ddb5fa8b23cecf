# N592: the record of a late kernel tagger is false, or missing, unless the wall clocks agree

Status: fixed

**Found by.** A tester (a model), on the real programs. [N482](N482-added-chain-unwatched-untold.md)'s fix caused the false record.

**How it showed.** With the taps' clocks 30 s ahead, a healthy new chain got a `tap_blind` record and an incident. With them 30 s behind, 12 s of unwatched traffic got none.

**Cause.** The rule compared the controller's wall clock with the tagger's.

**Fix.** The tagger is late if its first log begins over 5 s after a verifier first claimed the chain, by steady clocks. A chain whose taps are silent keeps changing owners, so until
it has a log each owner saves its age in the mark. The controller's date only moves the start of a record that is due anyway, and only back.
My first try saved the age just before the check that all is saved, so a chain that had been set aside did not resume for a minute. The script caught that.

**Test.** `tests/bugs/record/late_start_wrong_clock.py`, also with `--ahead`, and `Mark.KeepsTheAgeOfAChainThatHasNoLog`.

**Cost.** A chain whose kernel tagger is away saves a mark every 0.4 s for its first minute. Such a mark has one more number, which release 9bb1a7a cannot read.
Time without an owner is not counted: see [N593](N593-short-late-start-untold.md).
