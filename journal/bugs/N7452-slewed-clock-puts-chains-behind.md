# N7452: while a ledger leader's or a gateway's clock is slewed by 5% or more, healthy quiet chains read as behind

Status: open
Class: LATE

**Found by.** A tester (a model), in simulated time. A chain was always complete up to 1.5 s ago, and was read about 930 times in 20 s.

| Slew | Reads that said `behind` | With the dating of [N6603](N6603-whole-ledger-stands-still.md) taken out |
|---|---|---|
| Leader or gateway, from 5% slow to 3.5% fast | 0 | 0 |
| Leader 5% or 8.3% fast | 917 and 929 | The same |
| Leader 8.3% slow | 162 | 0 |
| Gateway 8.3% fast | 136 | 0 |

**Cause.** By reading, and not traced. A verifier takes a leader's clock that gains 10 ms between two reports for a standstill of its own, and vouches for nothing from before.
A gateway dates a moment from a reading at least 1 s before it, so what the leader's clock loses against its own over some 2.5 s is added to the age.

**Fix.** None. From one pair of readings a slew looks like a short standstill, which must make ages older.

**Test.** `SlewedClock.Open_N7452_*`.

**Its class was CAUTIOUS** until a review of 144d76e4 (by a model, from reading). While a leader's or gateway's clock is slewed by 5% or more, which chrony's defaults allow, healthy chains read as behind (promise 6).
Its plan, which is untried: Estimate a clock's rate from several readings, and take only a jump against that rate for a standstill.
