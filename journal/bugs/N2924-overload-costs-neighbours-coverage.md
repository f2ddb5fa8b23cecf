# N2924: Beside a lasting flood, other tenants keep 80 to 100% of their timely coverage, where they should keep 99%.

Status: open
Class: LATE

**Found by.** A developer (a model), with `bench overload`. It is a regression: [the fixes of floods](../who-pays-for-a-flood.md#a-lasting-overload) left 68 to 94%, from 93 to 94%.

**Cause.** Three were traced and mended: [N2922](N2922-growing-ring-stalls-server.md), [N2920](N2920-many-chains-fill-the-ring.md), and that a flooding tenant's chain carried the others' MACs.

**Left.** With the first and last mended, three runs kept 80, 86 and 100%. Nearly all their loss was `tap_overflow`, which fits N2920. There is no run on a quiet machine since that was mended.
The start of a flood can still make others late (K85).

**Test.** `Shedding.Open_K85_N2924_*` shows that lateness, on a model.

**Measured after N2920's fix,** in three alternating runs on a quiet EPYC of 32 cores. In `bench overload --rate 200000` the neighbours kept 100, 99.97 and 100% at 3b8048b8, against 86.6, 95.8 and 91.7% at 518afbab. No run had a wrong verdict or a lost packet.
A typical server covered 26,960 to 27,499 packets/s a core, against 24,594 to 28,518. N3080's fix came after these runs. The entry stays open while its test still fails.

At a060656f two runs on such a machine kept 97.7 and 99.87%, so the target is still missed at times. The third was in the round of [N3302](N3302-one-round-of-benchmarks-was-wrong.md).

[N4000's fix](../overloaded-server.md#in-turns) has later runs, on a harder bench. Some kept only 68 to 98%, so this stays open.

Since taps shed apart, the neighbours keep 99% only with a deeper cut ([the runs](../packets-that-some-taps-log.md#on-an-overloaded-server)).
