# V1109: In a minute of `bench overload`, quiet tenants keep 26 to 29% of their timely coverage, and 1.8 million packets have no verdict when the run ends

Status: open
Class: LATE

**Found by.** An outside tester (a model), on the programs of 144d76e4. The title's figures are from that report.

**How it shows.** As the title says.

It is also known as K56.

**Fix.** In part: [taps shed shares](../shedding-shares.md), and leave the verifier only what it can decide. In three runs of a minute with little jitter the neighbours kept 100, 90.5 and 99.3%, and every packet had a verdict. The code changed between those.

**Against 144d76e4,** in three alternating runs of a minute at be67e71f. The cloud took some of the machine's time in the first three runs. The newer lab also credits a block that lacks some packets.

| | 144d76e4 | be67e71f |
|---|---|---|
| Timely coverage, % | 1.0, 4.8, 7.2 | 3.1, 11.9, 14.2 |
| The neighbours', % | 41, 88, 70 | 82, 98.4, 100 |
| Current again after, s | 12.7, 8.4, 9.8 | 12.0, 7.6, 3.6 |
| Deeds told, of about 250; the rest were excused | 23, 33, 40 | 98, 49, 58 |
| Packets with no verdict when the run ended | None | **653,050**, 0, 0 |

**Left.** The server covers 6 to 12% where it should cover 40%, and is current after 3.4 to 5.2 s where it should be after 3. [The causes are measured](../shedding-shares.md#why-not-40).

**Test.** `ShedShares.Open_K56_V1109_*` shows one of them.
