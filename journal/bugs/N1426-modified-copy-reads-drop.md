# N1426: a modified copy can read `drop` with no other reading

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in 4 of about 11,000 simulated seeds. They had three causes, and small logs were none of them.

| Seed | Cause | Rule | Test |
|---|---|---|---|
| 9106004659, 2773166784002389 | A keepalive had met a gap, so its link still recalled one copy. Recall goes by the bytes alone. The last copy came out in another envelope and passed for the recalled one, which left only a missing half. | A drop lists the greater deeds if, since it entered, an exit at its hop or below has passed for a recalled copy. A detour had the same fault. | `Firewall.N1426_ListsTheDeedsWhoseExtraHalfPassedForARecalledCopy` |
| 2773166784002622 | A packet was led round a witness that had missed another, beside a drop in its connection. The matching had the gap pay for the detour's missing half, and paired its extra half with the drop. The teller told the detour all the same. So the tap's loss was counted, and the true drop was a sequel. | A gap's count that paid for a twin goes to a half that proved a deed, and that proof to the half which loses its mate. | `Firewall.N1426_CountsADropAndNotATapsLossBesideADetour` |
| 2773166784004297 | No deed was told twice. An extra packet that may be an altered one is kept out of blocks, since its own may be an earlier one. That was done only if it had a name. | It is a stray, named or not. | `Homes.N1426_AnExtraPacketThatMayBeAnAlteredOneIsAStrayWithoutItsNameToo` |

Each test fails without its change. Recalling by envelope too would name the first deed exactly, but the lists are renamed with each new key, and hold only names.
Then 2,000 fresh seeds, from 7700100000, had no failure.
