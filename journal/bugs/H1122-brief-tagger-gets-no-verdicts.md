# H1122: The blocks of a tagger that joins and leaves while its chain is behind get no verdicts, and its packets read as strays.

Status: open
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** Promise 2. networks.md, "Instances": these changes "leave no gap", and the last tagger "leaves a `settings_changed` record."
- **What happens.** A tagger joins and leaves while a witness is paused. Its 350 packets are in no block, and there is no open-ended record. They are counted as unverifiable strays.
- **Cause.** The verifier reads only the taps of the newest list. `Recovery::note_leavers` knows just that some instance came and went. H201 is of the same family.
- **Runs.** 3 of 3. **Fix.** Go on reading an instance that has left, up to when it left.

**Test.** `tests/finds/history/brief_tagger_gets_no_verdicts.py`, which is expected to fail.
