# N860: if the first function reorders packets, a new tagger's first blocks are `tap_blind`, or wrongly clean

Status: fixed

**Found by.** CI, in which `RealFunctionsInNamespaces` failed about 1 run in 30 on a busy machine. A developer (a model) found the false clean from the cause, in a played chain.

**How it showed.** Honest traffic's first block was `tap_blind`. By the rule of [N540](N540-unlogged-copy-hides-a-drop.md), a few packets in the tagger's first second had arrived before they were sent.
The other way round, N540's dropped copy left a clean block if the firewall let later packets overtake the unlogged one.

**Cause.** The rule took the nth trace of a witness's run for the nth packet of its details. But a sum ignores order, so the traces of a run that was matched by its sum are in the order that they *left* the function.
A packet that overtook others there was given the arrival time of an earlier one.

A build that logged each comparison showed it. Of 6,731 packets, 209 had another's time. The two that were flagged had times 1.8 and 1.4 ms before their sending, and their own were 27 and 422 us after it. No packet's own time preceded its sending.

The first guesses were an error in the clocks' offset and a late stamp. Both were wrong: the comparison already uses the bounds of both clocks. A margin would have hidden the honest case and widened the false clean.
For a while the script waited a second before its clients began. Two reviewers (models) judged that this retimed a failing test, and it was taken out.

**Fix.** An arrival is found in the witness's details by its digest, and copies by their order. The verifier's other readers of details already did so, or read the run in its own order.

**Test.** `StandIns.APacketThatOvertakesOthersInTheFirewallIsNone` and `NorDoesOneThatOthersOvertakeInTheFirewall`. Both fail without the fix.
In 400 seeded honest chains that reorder packets just after a restart or a new key, 70 had blocks of unknown contents that a later start did not give. Now 6 have, unchanged: each repeats 20 packets, and reads `identical_copies`. None got worse.

On the real programs, a copy of `real.sh` with 2 s of clients and only this check ran 60 times for each build, side by side on three cores. The old one read `tap_blind` 20 times, and the new one never.
`real.sh` itself then passed 18 of 18 runs, three at once on three cores. With eight at once, no run of 16 had a tap's excuse, against 1 of 16 before.
At that load it still fails in another way: in 5 runs before and 3 after, the timing was too noisy for any block to be clean.

**Cost.** One small table for each witness's run in those 650 ms.
