# K58: a flood and a tagger's crash together can cost a chain its whole backlog, as `tap_blind`

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `faults --overlap --only flood,tagger_crash,exit_crash,witness_crash,verifier_kill`.

**Cause.** With the tagger's log lost, each packet of the flood is an extra one with a record of its own, and the chain is given
up as hopeless.

**Fix.** Nothing was tried. It costs coverage and gives no wrong answer: the backlog gets its record. The proposed fix, in [gaps-and-progress.md](../gaps-and-progress.md), is to count such packets by the run, which is work on speed.

**Test.** `HeavyChain.Open_K58_K63_LosesOnlyWhatItsTapsLost`, expected to fail. The simulator does not count CPU, so the test
gives each step a fixed long time; it shows the outcome, not the cause.

**Cost.** None.
