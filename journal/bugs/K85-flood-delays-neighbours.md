# K85: one tenant's flood can delay another's verdicts to between 2 and 3.6 s

Status: open
Class: LATE

**Found by.** The project's own documents admitted it.

**How it showed.** `lab/storms.py build/chainwitness --servers 5 --chains 40 chains`, on four cores. Readers are told.

**Cause.** Not traced.

**Fix.** In part: [the busiest tenant's chains are shed](../shedding.md). Its neighbours still lose a flood's first seconds, or more.

Merged frames ([H904](H904-tiny-segments-delay-neighbour.md)) no longer delay them. But [those changes](../who-pays-for-a-flood.md#a-lasting-overload) left them 68 to 94% of their timely coverage in `bench overload`, where they had had 93 to 94%.

**Judgement,** by a reviewer (a model) that wrote none of the code. Telling the reader keeps promise 6, but promise 9 is not kept by a warning: "one
tenant's flood does not delay another's verdicts". It stands. On `beb3ba9` and three cores, the command above gave the neighbours' slowest verdict after 3.64 s,
against 1.81 s before the flood, and they were behind for all 10 s of it.

**A later attempt.** A flooding tenant's chain could carry the others' MACs, which were then late or lost with it. It is no longer elected if another tenant's chain can carry (`Election.K85_*`, which failed before).
In two later runs of the command above, on five cores of a machine whose load was about 55, the neighbours' slowest verdicts took 2.2 and 2.45 s, against 1.8 s before the flood. [N2924](N2924-overload-costs-neighbours-coverage.md) has the bench's figures.

**Test.** `Shedding.Open_K85_N2924_*` shows on a model that a flood's backlog makes others late before anything is shed.

**Cost.** Beside a tenant of 20,000 packets/s, the carrier may be a chain that holds more packets.

With [parking](../packets-that-some-taps-log.md), one run of the command above on four cores had the neighbours' slowest verdict after 2.5 s, against 1.8 s before the flood, and 2.8 s just after it.
