# Cheaper points

An earlier profile of `207f277`, not from these runs, gave a typical server 43 µs a packet. The largest part, 10 µs, was the clone by which each point [asked Linux](asking-linux-how-it-cuts.md)
where a checksum goes. On bulk TCP, two thirds of a reader's time was one byte loop.

Our runs were on three cores of a machine whose load was over 100, so they show directions and not sizes. The builds took turns, three times each.

| `bench cluster --rate 4200 --chains 7 --servers 1 --seconds 4`, in cores | Witnesses' and exit's programs | Tagger's programs | The taps' processes |
|---|---|---|---|
| Before | 0.144, 0.171, 0.158 | 0.109, 0.146, 0.130 | 0.141, 0.145, 0.142 |
| 1. Fields instead of clones | **0.066, 0.075, 0.062** | 0.189, 0.107, 0.106 | 0.139, 0.136, 0.134 |
| 2. And one write a segment | 0.066, 0.058, 0.058 | 0.088, 0.153, 0.118 | 0.134, 0.139, 0.122 |
| 3. And one socket for the audit | 0.066, 0.060, 0.060 | 0.150, 0.072, 0.067 | **0.117, 0.117, 0.119** |

No run had a wrong verdict, and timely coverage was 94 to 100%. The tagger's column is noise: on so rough a path it held over half the packets.

## 1. Fields instead of clones

A program copies the start of the kernel's `sk_buff` in one call, and picks fields out of it at places that the loader found in BTF. The reader then finishes a checksum exactly where a card would,
so a wrong place still shows. A merged frame needs no clone if its headers are plain and its `gso_type` is plain TCP or UDP. Everything else is cloned as before, so a kernel that renumbers or moves
something should cost speed and no answer. Unlike the prototype, this also takes IPv6, and single packets in a tunnel.

## 2. One write a segment

The byte loop, which GCC 12 makes of `std::ranges::copy`, had gone with [the aliases](ids-that-linux-chooses.md). A segment was still written to a scratch buffer, summed 8 bytes at a time, and copied again.
To cut a frame of 44 full segments in a loop took 202, 218 and 240 ns a segment, and now takes **117, 112 and 114**. With iperf3 at 1 Gbit/s, the machine's noise hid any difference.

## 3. One socket for the audit

Each tap's audit opened and closed a netlink socket for each hook, 25 times a second. Its thread now keeps one. The threads themselves can be shared only once one process serves all of a server's taps.

## 4 to 10. The rest of a point

A throwaway test sent frames past a real witness's two points, and then drained its ring into a real tap. These are nanoseconds of CPU for a packet at one point, as medians of 200 rounds.
The machine was shared, and its speed moved by a third from minute to minute, so the table is one series in which the three builds ran back to back. *Send* has the whole of Linux's path in it.

| | Send: before | After 4 to 7 | After 8 and 9 | Read: before | After 4 to 7 | After 8 and 9 |
|---|---|---|---|---|---|---|
| A segment of merged TCP | 214 | 169 | 163 | 306 | **148** | 143 |
| The same through `nat` | 183 | 171 | 169 | 1,333 | 1,280 | 1,233 |
| UDP of 64 bytes | 2,369 | 2,317 | 2,352 | 184 | 246 | 229 |
| UDP of 1,300 bytes | 2,607 | 2,588 | 2,503 | 581 | **324** | **269** |
| The same in VXLAN | 2,742 | 2,632 | 2,630 | 644 | **371** | **297** |
| 600 bytes, in a train of 20 chains | 519 | 421 | **173** | 388 | **166** | 157 |

**4. The same digest, with AVX-512.** The plan was a new digest with one AES call, which would have needed a new proof, 2 KB of keys a chain, and the old one kept for manifests. We kept the function.
CLNH's terms are XORed, so four blocks can be taken at once. A frame of 1,500 bytes went from 179, 176 and 176 ns to 124, 124 and 114; one of 600 from 98 to 86; one of 64 from 45 to between 45 and 54.
We think that what is left is the six dependent AES calls. A new digest might save 50 ns of a full packet, and nothing of a small one. A test pins the digests to those of the released code.

**5. Segments in place.** The reader cuts out only the first segment of plain merged TCP. The others share its connection, health and envelope, so the tap writes each one's headers and digests its data where it lies.
With 4, that is the first row. A witness with ties still gets every segment's bytes.

**6. [A ring without a lock](a-ring-without-a-lock.md),** which grows for bulk traffic. It is the second column.

**7. `memchr`.** To look for a TCP checksum of all ones inside a tunnel, each UDP packet went through `memmem`, which took four times what its digest did. That is most of the fall in the last three rows.

**8. One record a train.** In a profile of `bench cluster` at 60,000 packets/s, a train's lookups, walk and records cost seven times its `memcpy`. The earlier prototype copied trains whole, and could then not count losses by chain.
We copy one whole only while the ring is under a quarter full, no loss is untold and no chain is shed. Otherwise the program walks it as before, so a flood is counted and shared out as it was.
The reader must then know whose a VNI was when the train passed, and not whose it is now: `TunnelHistory`. A tagger still walks, for its gates. In one run each, the programs went from 0.32 cores to 0.18.

**9. Checksums finished in the ring,** which the reader may now write to. A tunnel's own is not worked out at all if its field starts right.

**10. Fewer lookups.** A program skips the maps of shapers and plain points until its tap has one. In the loop above, with warm caches, that gained nothing. On a typical server, with both builds running at once,
the programs took 0.057, 0.062 and 0.059 cores against 0.064, 0.064 and 0.067.

## All together

On a quiet machine of 32 cores with Linux 6.18, `bench cluster --rate 300000 --servers 1 --seconds 5` ran in turns. The second build also has one process for all taps, and an early form of the single carrier.

| | Programs, in cores | The taps' processes | Timely coverage |
|---|---|---|---|
| Before step 4 | 1.59, 1.67, 1.53 | 1.41, 1.50, 1.38 | 98, 31, 98% |
| After step 9 | **0.90, 0.94, 0.98** | 1.17, 1.28, 1.18 | 6, 5, 5% |

No verdict was wrong. With that coverage, the figures count toward no target. The fall came with the carrier: on the shared machine, at 60,000 packets/s, one run each gave 85% before these steps, 99.98% after them, and 27% with the carrier too.
So short a run also has the one-time cost of growing the rings.

The carrier was mended afterwards; see the next section.

**The targets for real clients are not met.** These are from the shared machine, with a second chain as the carrier:

| Share of the untapped rate | At a load of 50 | At 70 to 110 | When the bulk chain held 11 to 47% of its own packets |
|---|---|---|---|
| TCP, 1 stream | 53, 65, 68% | 24 to 40% | 15 to 24% |
| TCP, 16 | | 21 to 35% | 14 to 21% |
| UDP, 64 bytes | | 72, 83, 89, 91, 113% | 62% |

- Copying took at most 8% of a core on the path, at 2.6 Gbit/s, and no core there was full. So TCP is bound by stalls, and not by the points' work. Holds are one cause. The other moves with the machine's load, and we did not find it.
- The first seconds of bulk traffic often overflowed the small ring before the large one was ready. In one run, 426 lost records spoilt the blocks of 922,000 packets. Later clients were mostly 100% clean.
- Through `nat` and `normalize`, 5 Gbit/s passed, and were 0, 0 and 88% clean. The witness overflowed, and the verifier could not catch up.
- Under bulk TCP the audit now and then said that frames got past a program, which cost `tap_blind` time. Nothing was set up to bypass it. We suspect frames that wait in a CPU's backlog at every sample.

## Against the last release

`207f277` and `0f79421` took turns on a quiet machine of 32 cores, three times each, with `bench cluster --seconds 10`. The second has all of this release's changes, and not only those above.
Its lab is cheaper too, which leaves the machine less loaded.

| | `207f277` | `0f79421` |
|---|---|---|
| Typical server: cores | 0.245, 0.273, 0.261 | **0.128, 0.125, 0.127** |
| Its programs; taps; verifier; ledgers and gateway (medians) | 0.128; 0.090; 0.021; 0.022 | 0.042; 0.050; 0.028; 0.007 |
| Its packets held | 17, 22, 18% | 4.5, 4.3, 4.4% |
| Busy server: covered packets/s a core | 61,800, 50,800, 53,500 | **91,800, 101,400, 93,900** |
| Its timely coverage | 91.1, 89.5, 89.9% | 98.3, 99.5, 99.4% |
| Its verifier's cores | 0.34, 0.62, 0.51 | 0.86, 0.79, 0.83 |
| 900,000 packets/s: timely coverage | 26, 31, 35% | **82, 82, 81%** |
| Wrong verdicts there | 155, 0, 1,055 | 0, 0, 0 |

In the first of those last runs the new lab offered only 863,000 packets/s. The verifier is dearer than it was. `ecedb3d` was not run.

`speed.sh` ran on the new build only; [the manual](../docs/performance.md#real-clients) has all its figures. With a carrier, TCP kept 87, 68 and 87% of its rate with one stream, and 82, 85 and 76% with 16.
So most of the stalls above were the shared machine's. **But in all twelve TCP runs at most 0.1% was clean,** so those rates count for nothing, and may be flattered by frames that were never copied.
We printed no reasons. With no second chain, one run held more packets than its tagger logged, so that tagger overflowed or shed. On the shared machine the verifier also fell behind such a chain.

## What is left

- A small packet costs the reader about 40 ns more than before. Selectors and legs came in between those builds too, and we did not tell their part from ours.
- A warm program takes about 390 ns, in seven parts of which none has a sixth. On a typical server it takes over three times that, spread as evenly, which we take for cold caches.
- Through `nat`, a segment's data is hashed three times, copied twice and compared once, which is under half its cost. The rest is the indexes and families of `src/permit`, in parts of 2% or less.
  To tie a merged frame once, and not each segment, is the next step. Replacing `FieldCode`'s division of 128 bits gained nothing that we could measure, and was not kept.
