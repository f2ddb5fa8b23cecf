# Packets a core

This continues [data-plane.md](data-plane.md). The targets are 250,000 covered packets/s a core, 2 million packets/s on 32
cores, and the trailer chain's rate when CPU-bound. **All three are still missed.** We looked for a design that avoids the
cost, found none above the kernel's sockets, and made a busy server steadier instead.

Figures are from `bench cluster --servers 1 --seconds 5` on 12 cores of a shared 32-core AMD EPYC VM, unless they say
otherwise. The same build and load took from 2.6 to 3.5 cores within an hour, so only neighbouring runs compare, and
small changes were judged by their share of a profile.

## The floor

A throwaway program passed the reference mix's nine messages a turn through six bare forwarders, each a thread that
wakes every 600 us. Microseconds a turn of 180 packets, median of seven alternating runs:

| Forwarder | Receive | Send | All its CPU, with the wake |
|---|---|---|---|
| **`recvmmsg` and `sendmmsg`**, as the taps do | 12.2 | 46.3 | 87 |
| Connected sockets | 13.1 | 43.1 | 83 |
| No IP ids (`IP_PMTUDISC_DO`) | 12.9 | 46.2 | 88 |
| io_uring: multishot receive, provided buffers, fixed files, batched sends | 17.0 | 52.2 | 99 |
| All six on one core | 10.8 | 45.7 | 59 |
| All six in one thread (two runs) | 6.1, 6.7 | 30.6, 31.8 | 37, 39, without a wake |
| Two packets a message (two runs) | 8.0, 9.2 | 37.0, 41.3 | 67, 77 |
| Three times the packets (one run) | 23.2 | 68.2 | 117 |

So a message costs about 6 us whatever it holds, and a wake 25 to 30. Eight hops that do nothing else take 3.9 us a packet at
300,000 packets/s, which is the whole budget. At 900,000 they take 1.7, but one witness's thread is then full. The guest
runs with return thunks, and a cache line takes 230 ns between most pairs of its CPUs, which it cannot tell from the few near
pairs. A load that misses the TLB took 450 ns.

- **One thread for a host's taps** would halve the kernel's cost only if the packets stayed on that core. Between any two taps
  they cross a link or a function, which runs elsewhere. And it could not carry a busy server. Not built.
- **io_uring** goes through the same UDP code, and was slower. Connected sockets save 3 us a turn, for a socket to each next hop and
  a second source port. Neither was built.

A profile at 300,000 packets/s agrees. The data threads are 1.9 of the product's 2.5 cores, and 58% of them is the kernel: 40% sending,
14% receiving. Our own largest part is the digest, at 7 to 12%. The same packets on 2 chains in place of 720 cost only about a tenth less, so
misses on each chain's state matter less than the earlier entry thought.

## Why coverage fell from 400,000 packets/s

It was not the mean load. A thread's core would run at about half speed for 50 to 300 ms, and a thread that was over half busy
then fell behind. Messages do not get larger in a backlog, since only the tagger may regroup them.

| Cause | Change | Evidence |
|---|---|---|
| A backlog made a station's delay line double and move, at up to 16 us for each new page. That stalled the next stage for longer. | Lines reuse fixed blocks, and a backlog waits in the socket. | With the next row, the lab's p99 lateness at 450,000 fell from 17, 37 and 78 ms to under 0.3 ms. |
| A station's thread with two stages was about 70% busy. | A thread for each stage from 350,000 packets/s | With the first change alone, that lateness was 4, 15 and 96 ms. |
| Taps waited for a core behind verifiers, checkers and the station. | Data threads lower their nice value; the station ranks between them and the rest. | On 8 cores at 450,000: 93.5% and 73.6% before; 98.2% and 98.5% with the taps at -15; 98.6% and 99.2% with the station at -8 too; 79% and 94% with both at -15. |
| Behind a firewall's drop, packets wait 50 ms in the witness and leave the cache. | A ring, fetched ahead | That witness's own code took 1.7 times another's, and now 1.2. |

We shipped -10 and -5, so that a flooded tap leaves a tenth of a shared core to a verifier. At 500,000 on 8 cores, -10, -15 and -20 were
all short of 99% and could not be told apart. The station's priority is fair to the product: it stands for other machines, and its
model of the path is unchanged.

## Planning a batch

Pinning carriers ([chain-order.md](chain-order.md)) took a message at 400,000 packets/s from 22.4 packets to 18.1. The sender placed each
packet as it came, so a pin reopened the sizes behind it. We recorded 599 live batches, of 264 packets with 59 pins, and tried
orders on them:

| Order | Messages a turn |
|---|---|
| Each packet placed as it comes | 14.5 |
| **The whole batch in hand: send a size when it can go whole, else the one that holds up most** | 11.6 |
| The same without choosing tails | 12.7 |
| The same, keeping order by connection and not by pair of addresses | 11.3 |
| No pins | 10.5 |

`BatchPlanner` is the second row, and gave 22.2 packets a message live. It costs about 8% of a tagger, in place of a sort and the
sender's tables. Outlets no longer return ranks. `--restamp 200ms` still gives no clean block. `bench core` does not run it, as it
never ran the sender.

## Tried and dropped

| Idea | Result |
|---|---|
| A witness recognises a returning packet by comparing it with a copy, and skips the digest | No gain in two runs beside an unchanged witness. Copying and comparing cost what the digest did. |
| The digest's inner loop in AVX-512 | 11.4% of a witness for 12.5%. Not worth a second version of it. |
| A tagger's tick of 800 to 1,000 us | At 125,000 packets/s, 900 us saved 15% with the same coverage. At 500,000 it saved 2 to 10%, but two seeds of three lost coverage, and the median packet waits up to 0.45 ms longer. |
| Witnesses that tick at 300 or 400 us | No cheaper. They already wake only twice for each turn of the tagger. |
| jemalloc's `lg_extent_max_active_fit` | About half the page faults in `bench forward`, and no change in a cluster. |
| A longer warm-up in `bench forward` | 60% of the trailer's rate for 58%; the method stays as it was. |
| 128 datagrams a message; link-time optimisation | Not tried live. The first needs Linux 6.9, and saved one message of thirteen at 900,000 packets/s in the bare forwarder. |

## Result

Alternating with the previous release, on three seeds. The later build also has the pins, and others' work on pulls.

| Packets/s | Build | Timely coverage | Covered a core | Added delay, p99.9 |
|---|---|---|---|---|
| 300,000 | before | 99.6%, 99.7%, 99.6% | 129,007, 123,420, 127,569 | 3.7, 3.5, 3.5 ms |
| | now | 99.7%, 99.7%, 99.7% | 130,055, 121,886, 131,161 | 3.5, 3.5, 3.3 ms |
| 450,000 | before | 99.5%, 99.5%, 98.7% | 145,213, 152,542, 144,160 | 4.4, 4.6, 4.4 ms |
| | now | 99.5%, 99.7%, 99.0% | 144,790, 170,143, 144,090 | 4.0, 3.6, 4.7 ms |

**At equal load a packet costs what it did,** in the product and in the lab. In that calm spell the old build held 450,000 too; an hour
earlier it had covered 71 to 92% of it. The best 10-second runs at 99% were 171,832 a core at 500,000 packets/s, and 185,548 with linked witnesses at
600,000.

A whole 32-core VM is slower for each packet than those 12 cores were, and no higher load held 99% on it, so the default stays at
900,000 packets/s on three servers.

| 32 cores, nothing else running | Timely coverage | Covered a core |
|---|---|---|
| 1.0 million on 2 servers | 95.1%, 97.5%, 97.4% | 129,000 to 143,000 |
| 1.2 million on 3 | 82%, 93%, 94% | 92,000 to 109,000 |
| 1.4 million on 2, linked witnesses | 94% | 168,000 |
| 2.01 million on 4, linked witnesses | 75.5% | 113,000 |
| 2.01 million on 5, witnesses as processes | collapsed | |

`bench forward` stays at 58 to 60% of the trailer's rate. Trailers add about 210 ns to a plain chain's 310. We add about 580: eight digests are
a quarter of that, and the rest is eight logs with their page faults, the tagger and the verifier.

Link-bound it forwards 99.3% of the plain rate, but only 28 to 29% of those packets are now clean, where 99% were in five runs of six. The
planner is not the cause: the share is the same without it. A link with a standing queue closes every gap, so the old figure presumably came
from the order of packets, which no longer shows the holds.

What remains is to leave the UDP sockets, which loopback cannot show fairly, or to have fewer hops, as linked witnesses do.

## The runs for 0.2.0

These were recorded at commit `5fc787e`, on a 32-core AMD EPYC cloud VM that ran nothing else. Its host has other tenants.

`bench cluster --seconds 10`, seeds 600 to 602 and 620 to 622, alternating with the `baseline` tag. No run gave a wrong verdict. The
lab's own share of each function's load is 25%. The taps' and the lab's packet threads run at a raised priority. During the
first two seeds the VM waited long for its host.

| Load | Build | Timely coverage, % | Thousands of covered packets/s a core |
|---|---|---|---|
| `--flows chain --rate 320000 --servers 4` | baseline | 97.6, 75.6, 30.3, 97.6, 85.7, 96.0 | 37, 29, 14, 35, 32, 35 |
| | 0.2.0 | 95.6, 98.1, 99.7, 99.6, 99.6, 99.7 | 53, 55, 55, 54, 55, 55 |
| `--rate 900000 --servers 3` (the default on 32 cores) | 0.2.0 | 34.7, 76.9, 99.3, 98.8, 98.1, 99.4 | 38, 84, 115, 107, 108, 114 |
| `--rate 1200000 --servers 3 --witness library` | 0.2.0 | 85.3, 95.4, 99.6 | 112, 126, 134 |
| `--rate 2010000 --servers 4 --witness library` | 0.2.0 | 18.4, 40.5, 77.6 | 24, 58, 117 |

At the same load the gain over the baseline's better runs is 1.5 times, against a target of 2. At the default it is 3 times, but the
rest of that comes from busier taps, which the baseline's lab could not feed. **The default held 99% in only two runs of six.**
