# Trying the waits between CPUs

A tester (a model), who wrote none of it, tried the tagger's [new waits](waiting-for-another-cpu.md), on three or four cores of a shared machine.

## On the real programs

`tests/bugs/kernel/waits_meet_faults.py` runs two UDP floods and two TCP streams that keep changing their CPUs, while the function drops ten packets a second. Every 3 s the key or `max_delay` changes (1 to 20 ms), and the tagger has a fault at once. A run has six faults.

| Tagger's point | Faults | Runs | Datagrams lost or reordered | Longest stop of a CPU |
|---|---|---|---|---|
| `rx` | Killed, paused, reloaded | 3 | 0 | 51 ms |
| `tx` | The same | 2 | 0 | 31 ms |
| `tx`, with the senders on its host | The same | 3 | 0 | 33 ms |
| `rx` or `tx` | Hold devices deleted or set down | 3 | 0 | 52 ms |
| `rx`, at eba5e3e6 | Killed, paused, reloaded | 1 | 0 | 32 ms |

A run had 0.6 to 1 million datagrams. TCP's receivers queued 0 to 8 of 30,000 to 40,000 frames out of order, and 4 with the old build. No honest hop was accused. From the seventh run on the script also counted the drops outside gaps, and no fewer were told.

**These runs found nothing, and the code had these bugs, and two more below.** A real tagger holds too seldom for a fault to meet a held frame whose connection is moving. Reading the code, and then forcing the gate shut, found them all.

| Bug | What it takes | |
|---|---|---|
| [N6552](bugs/N6552-three-cpus-wait-for-each-other.md): three CPUs stand still for a second | Only connections that change CPU often | Fixed |
| [N6550](bugs/N6550-broken-hold-device-freezes-a-cpu.md): one does | A hold device deleted or set down | Fixed |
| [N6551](bugs/N6551-a-stall-spreads-to-other-cpus.md): a stall spreads | A CPU that stalls with held frames | Open |
| [N6553](bugs/N6553-moving-connections-are-overtaken.md): packets are still reordered | As N6552 | Open |

A limit of 1 s makes each deadlock that the rules overlook twenty times as dear as it was. Three were found in half an hour, so there may be more. No default was to spin for over 100 µs, and that is still missed.

## The unsteady test

`GatesTest.AllPassesAfterAKillThoughNoProcessFollows/3` passed 620 of 620 runs, six at a time on three busy cores. Beside two taggers whose CPUs kept waiting it failed 22 of 1,677, which is [N6555](bugs/N6555-end-of-a-full-spell-is-overtaken.md). Those two also froze, which is [N6554](bugs/N6554-cpus-freeze-beside-another-tagger.md). Both are open and untraced.

## Wrong guesses

- Every CPU stopped for about 27 ms, again and again, in a tagger's first busy second. We took that for a spin through a spell of 20 ms. It is the same with 3 ms, and with the old build. It may be the making of the large rings, and was not traced.
- One run told of an injected frame that was not IP. The script had let the second bridge answer ARP for the host, so the finding was right.

## Not tried

Real cards and their rings, and so what a wait costs other tenants in packets. Trains that mix chains, trunks, RPS and more than four CPUs. The real programs on Linux 6.1, where only some kernel tests ran.
