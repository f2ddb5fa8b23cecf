# K58: a flood and a tagger's crash together can cost a chain its whole backlog, as `tap_blind`

Status: open
Class: CAUTIOUS

**Found by.** The project's own documents admitted it.

**How it showed.** `faults --overlap --only flood,tagger_crash,exit_crash,witness_crash,verifier_kill`. It still does: with `--seconds 40 --attach inline` on three cores, seeds 1 to 3 had
two skips, none and one, and no wrong answer.

**Cause.** With the tagger's log lost, each packet of the flood is an extra one with a record of its own, and the chain is given
up as hopeless.

**Fix.** A developer (a model) tried never giving a chain up. Seeds 1 and 3 then failed with `no_recovery`: the flooded chain was still behind, or had no new verdict, at the end. So the skip is needed
while such packets cost so much, and that was not kept. What is left is to count them by the run ([gaps-and-progress.md](../gaps-and-progress.md)), which is work on speed.
The bug costs coverage and gives no wrong answer: the backlog gets its record.
[N3202](N3202-full-ring-stalls-verifier.md) has two more attempts.

**Test.** `HeavyChain.Open_K58_K63_LosesOnlyWhatItsTapsLost`, expected to fail. The simulator does not count CPU, so the test
gives each step a fixed long time; it shows the outcome, not the cause.

**Cost.** None.

**Measured again,** with seeds 1 and 3 on three busy cores. Each passed, skipped nothing, and had one spell in which a chain was only [counted](../../src/verify/counting.md). That spell's blocks are still `tap_blind`, so this stays open.
