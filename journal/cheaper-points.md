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
To digest segments where they lie in the ring was not built.

## 3. One socket for the audit

Each tap's audit opened and closed a netlink socket for each hook, 25 times a second. Its thread now keeps one. The threads themselves can be shared only once one process serves all of a server's taps.

## Not tried

Larger rings for bulk servers, one record a train, and per-CPU rings.
