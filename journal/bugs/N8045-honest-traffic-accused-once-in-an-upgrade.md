# N8045: Once, in an upgrade with moved taps, 7 packets of honest traffic read `tampered`

Status: open
Class: WRONG

**Found by.** An outside tester (a model), whose runs these are, in an upgrade from 144d76e4 to cd1149e5.

**How it showed.** Two kernel chains of 1,000 packets/s had a function with `nat`, and nobody tampered. For 50 s servers were upgraded, rolled back and upgraded again, and the upgrade was finished.
Meanwhile each chain's tagger, witness or exit was moved every few seconds, and verifiers were drained and killed. One `chain apply` of a move failed, since its gateway was being reloaded, and another went unheard by a tagger that was down.
One chain got strays with 7 `tampered` packets. The verdicts were not kept. 11 more such upgrades, and 5 such runs on 144d76e4 alone, had none.

**Cause.** Not known. Traffic that is moved before its change is confirmed is rightly accused, so it may be the rig's own doing.

**Test.** None fails for it yet.
