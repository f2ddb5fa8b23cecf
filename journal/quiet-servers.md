# What slow chains and quiet servers cost

Figures are from four cores of a shared 32-core VM, against 6809cc1 in alternating runs. CPU figures drifted by up to half
with the host, so only neighbouring runs compare. Byte counts held to a few percent.

## The problem

Most of a fleet's 6,000 servers carry a few hundred packets a second, and most chains under a hundred. Their cost followed
the clock and not the traffic: five pulls and a report ten times a second, and a ping a second from every tap. A profile of 20
such servers had no hot function. It was wake-ups, by division some 25 to 100 us each. On a busy server the same clock cut a receipt for every
active chain ten times a second, and each of its tiny appends was sent five times with some 65 bytes of wrapping.

## Pulls

A slow chain's verdict cannot come before its MAC has had 1.65 s, and must be read by 2 s. So it needs one prompt pull, at a
time that is known a second ahead, and the other fifteen tell nothing that could not wait.

| Option | Outcome |
|---|---|
| Pull everything every 200 ms | 1.65 s + 0.2 + a write and a poll is 1.95 s. Not built. |
| The tap keeps young runs open | Each held log needs its own `through` in every answer, and taps out of phase add up their delays. Not built. |
| A second session for urgent chains | Moving a chain costs about 25 bytes a log. Not built. |
| Ask each tap when the one before has answered, to save the timers | Packets would still be between the taps, and each hop would then wait a sweep. Not built. |
| **Sweep every 240 ms, and name the due chains in between** | Chosen. A quiet server makes 5 rounds a second. |

240 ms is what a run may last. The price is paid by verdicts that were early: the median went from 0.35 to 0.45 s, and the p99 on
flows of 50 packets/s from 1.05 to 1.16 s. The overall p99 stayed at 1.78 s on a busy server, and fell from 1.86 to 1.82 s on quiet
ones, since a pull now follows a deadline by 15 ms where it followed by up to 100.

A quiet tap's pull now runs on the thread that received it, while the data thread sleeps. Taps no longer ping a replica that
holds their sync on purpose. Reports go every 300 ms, unless the last one is about to leave a chain behind.

## Appends, heads and polls

| Change | Bytes a packet, at 100,000 packets/s on 160 chains |
|---|---|
| Before | 3.55 |
| Sweeps | 3.39 |
| Appends are coded against the chain's last page, mark and checkpoint, and packed | 3.06 |
| A gateway's polls run in a session | 2.91 |
| The same, with no tampering or loss, and so no evidence | 2.57 |

At 900,000 packets/s on all 32 cores it went from 3.0 to 2.4. **The target of 2 is missed.** By arithmetic what is left is
verdicts, about 14 bytes each and sent six times; evidence, some 9 KB for each run read in full; and receipts. I had
guessed that receipts were most of the witnesses' 0.8 bytes, and they were about half.

A head is rewritten at every ninth append, and the others write a step row. With 3,000 chains at 20,000 packets/s the five
ledgers wrote 1.41 MB/s to files, from 2.73. A slow chain's open incident still moves at every append. Two other ways were
weighed and not built. Writing the state without RocksDB's log would leave a crashed replica a whole write buffer to apply again.
Buffering all rows for some seconds needs every scan to merge two views.

With 50 quiet servers on one group, gathering proposals took the ledgers from 0.40 to 0.26 cores, while the other
roles fell by a tenth with the host. That run had a gap of 15 ms and a shorter wait in the verifier; the gap is now 12 ms.

## CPU

| | Before | After |
|---|---|---|
| A server of six nodes and 7 chains, in cores (`bench cluster --rate 3000 --chains 140 --servers 20`) | 0.062, 0.069 | 0.051, 0.060 |
| Its bytes a packet, with the ledgers' | 117 | 89 |
| `bench idle`, in percent of a core | 8.9, 7.0, 8.8, 10.6 | 6.2, 5.1, 7.7, 7.0 |

That is less than I had hoped. A trace shows about one wake-up for each packet at each of the eight points, which cannot be
saved without holding packets, and that is most of what is left. Idle, two thirds is the ledgers' heartbeats. Sending them every
100 ms and not 75 made no difference that could be measured, and narrows the margin before an election, so it was undone.
**The 5% target is missed on this machine.**

## What the checks found

- **Longer runs reach further back.** A checkpoint steps back a run at each hop, and so reached a tap's start, where a
  modification read as a drop beside an unverifiable stray. Chains are now pulled at every round for 3 s after a log begins.
- **A replayed copy took its original's place** in one simulated seed of 1,000, behind a witness that had lost its log, and read as
  a reroute. The matcher now prefers the copy that crossed the hop. My first three scripted tests passed without the fix; random
  tampering showed it in 13 seeds of 400.
- **Step rows outlived their verdicts' retention.** The test that expiry leaves only the head caught it.
- **A poll's count was not enough.** A repeated first poll can open its session on two leaders, and the second would go on from
  an answer that was never taken, so that a late chain looked on time. Rereading found it. A poll now names the answer that it follows.
- **An overloaded verifier polled most**, since all its chains were overdue. Those over 2.5 s behind now wait for sweeps.
- The simulator's verifiers have so few chains that every round was a sweep. A round just after a sweep now never is.

## What did not help

A failover is no faster. At half size (`bench failover --flows 250000 --rate 500000 --seconds 14 --disturb-after 7 --runs kill`)
readers were behind for 2.0 to 2.4 s before, and 2.9 s after. With a checkpoint at every round of the busiest chains it
was 2.3 to 3.1 s, which is within the noise, so that was undone. The ledgers take three fifths of the CPU, most of all for inserting
new flows' rows. Full size does not fit on four cores.

Other tenants' slowest verdict in `faults --only flood` was 1.81 and 1.91 s, and 1.82 s on the old build. The 2.2 to 2.5 s seen
earlier did not recur on either.

On very slow chains about one verdict in 700 took 2.2 s or more, on both builds. By the timing, the block waited for its MAC's last
chance, while the firewall's witness waited 1.2 s for a later packet that was dropped with nothing behind it. The judge no longer waits
for packets that cannot help, and the four runs since had every verdict within 2 s, to four places.
