# N7406: A busy server whose packets come in trains now loses much of its coverage in about half of all runs.

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), with `bench cluster --attach kernel --seconds 10 --rate 300000 --servers 1` on 32 idle cores.

**How it showed.** Six runs at c134ef7f and 2c4c9f82 covered 99.4, 45, 99.8, 99.6, 36 and 89%. In turns with the last three, ee3e5331 covered 99.7 to 99.9%. Three runs at 86f753ec had 99.3% or more.
The run of 36% had `tap_overflow`, `timing_noise` and `too_few_carriers`, and that of 89% only the last two. No verdict was wrong.

**Cause.** Not traced. [Parking](../no-cpu-waits.md), [the keeper](../linuxs-lock.md) and [the new rule for shedding](../packets-that-some-taps-log.md) all came since 86f753ec. Typical servers also hold more of their packets since then.

**Test.** None, since no test may check speed.
