# Putting captures on one timeline

What this says of identical packets, the census and the gate was replaced: see [captures-by-counts.md](captures-by-counts.md).

## Problem

The verifier needs every point of the chain on one timeline, good to 100 ms. It calls a packet dropped when others have
overtaken it for 400 ms or nothing came for 3 s, and injected if it shows downstream before it was upstream. Live taps
have monotonic clocks that each pull relates. Capture files have wall clocks that may be years off, drift, step by -1 s
or +5 s, or be rounded. Any part of a capture may be missing or injected, including its start. Without `--entry`, only a
24-bit marker for each run ties the exit to the manifest. An honest clock must never give `tampered`.

## Options

The first two were ruled out by reasoning, and not built.

| Option | Why not |
|---|---|
| One offset a capture, from the first shared packet | A +5 s step drops every later packet, and a -1 s step injects them. |
| Estimate the clock: a running median of offsets, with step detection | It lags a step by some packets, which on a quiet chain is seconds. A step and a stall also look the same until the queue has drained. |
| **Place each packet by which packet it is** | Chosen. |

A packet that an earlier point saw is placed at that time, or, if it was overtaken, with the packets that overtook it.
Steps and stalls then vanish with no need to tell them apart. The clock is left with two jobs: choosing among identical
packets, and spacing out packets that no earlier point saw. The exit's sightings keep the capture's own times, since the
timing code is in them; only each run's offset moves, and a run ends when that is 10 ms out.

What it gives up: on captures, a stall of the whole path is never a drop.

A jump forward is put to a vote of the next eight packets that match anything. Otherwise a replayed packet that its
sender repeats later would pull the timeline ahead, and every packet between would be dropped. When nothing matches, the
search widens fourfold on both sides, up to 2^20 packets, so memory follows the longest difference and not the file.

Without `--entry`, a marker does not say which copy of a repeated packet ends its run. So the first capture is cut into runs by the
manifest's counts and times together (N345). A copy that is not on time goes by the clock of the next packet that has no copies, or else is the
first that the earlier captures have too (N267).

## What the checks found

`tests/captures/random_test.cc` sends random traffic with repeats and silences through two functions, with stalls of up
to 5 s, 1% reordering, and a different drifting, stepping clock on each of six captures. Half the chains have one
tampered packet. The findings must be exactly that one.

| Version | Chains with a wrong finding |
|---|---|
| First | 23 of the first 112 |
| Waiting for packets that were only just overtaken | 8 of 1,000 |
| The same, after fixing the test's link (below) | 4 of 4,000 |
| A late packet may be its own earlier copy | 1 of 10,000; 3 of 10,000 once the log id was fixed |
| The verifier gives no untimed packet to a later copy | 0 of 10,000 |

- **Our wrong guess** was that a stall vanishes entirely. When a 5 s queue drains in 50 ms, a packet reordered by 50 ms
  is overtaken by seconds of the timeline, and read as dropped. All the fixed cases had passed. Each run is now
  held back for 400 ms of the capture's own clock, and a packet that turns up in that time is reported to the verifier
  as a stall. Gaps count for at most 100 ms each, since any of them may be a step.
- The test's link had a fault of its own: a second stall could end before the first, so packets really were overtaken by
  seconds, and `drop` was the right verdict.
- The three in 10,000 were a fault of the verifier, which the live system shared. Of two identical packets, one came a
  little late and the firewall blocked the other, which so had no exit time. The verifier took that for a sign that both
  were the later copy, and called the first dropped.
- While `tag` still drew a new log id for each run, two other cases showed once each and were not fixed. Both chains had
  been tampered with: an injection was named `reroute`, and a replay that met both a stall and a step on a chain of
  2 packets/s got extra findings.
- On a chain of nothing but one keep-alive a second, a +5 s step put the wrong copy exactly on time, and gave five
  false drops. Counting the copies that remain settles it, but only once both files are read to their ends. Beyond
  4,096 identical packets that case is still open.
- Without `--entry`, blocks lost at the end of a capture got no verdict, and `verify` exited 0. The verifier was waiting
  on a run with no packets in it.

## Speed

Seconds on one core of a shared, busy AMD EPYC VM, on the reference mix (`chainwitness-lab capture`; 400 MB a million
packets), with peak memory.

| Packets | `tag` | `verify --entry` | With three functions (8 files) | With an empty exit |
|---|---|---|---|---|
| 10,000 at 625/s | 0.01 | 0.02 | 0.04 | 0.02 |
| 100,000 at 625/s | 0.11 | 0.10 | 0.28 | 0.17 |
| 1,000,000 at 625/s | 0.67, 23 MB | 0.53, 24 MB | 2.3, 29 MB | 1.5, 24 MB |
| 1,000,000 at 200,000/s | 0.82, 22 MB | 0.70, 45 MB | 2.6, 86 MB | 0.81, 35 MB |

The worst gap was three functions at 200,000 packets/s, where a third of the time went to cache misses in seven tables
of upcoming packets. Indexing only as far as the packet in hand took it from 5.6, 5.1 and 6.0 s to 3.0, 3.7 and 2.8 s
in alternating runs. A hole of 1.7 million packets in 3 million took 5.6 s and 409 MB, and gave exactly that many drops.

## Coverage on public captures

The share of packets in clean blocks, through `tag` with its defaults, the simulated reference path without loss, and
`verify`; the last 2 s aside; the range of 20 runs. The model is the starting design's, for one pooled flow (not our run).

| Capture | Clean | Model |
|---|---|---|
| DNS server | 100% | 99% |
| Teams | 93.8 to 96.2% | 82% |
| Web | 97.4 to 99.2% | 99% |
| Mobile voice | 97.7 to 98.2% | 98% |
| Video call | 89.2 to 93.1% | 91% |
| SIP/RTP | 98.4 to 99.1% | 99% |
