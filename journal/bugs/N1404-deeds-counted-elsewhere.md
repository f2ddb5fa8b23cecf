# N1404: three more false findings of the simulator

Status: fixed
Class: WRONG

**Found by.** Developers (models), in 8 of some 50,000 seeds.

| Cause | Fix |
|---|---|
| Where two halves that each proved a deed were told as one, the deed left over went to any other half. One connection had 12 packets counted for 11 deeds. | It stays with its connection, and goes to no half whose mate was told alone. |
| A packet that had been told as led round took a gap's count, so the tap's own loss read `drop`. | It takes none. |
| A witness was paused across two new keys. The gap for the early renaming ended when its last packets under the old key came, and not when it passed them on. Its function was accused of 84 injections. | The gap counts the stall. |

**Test.** `Simulations.N1404_*` for the first cause, and `Firewall.N1404_*` for the second. The third has none ([K106](K106-samples-pass.md)).
