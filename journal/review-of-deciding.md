# Trying the deciding on long and large stories

## The question

The exhaustive test covers histories of a few packets. What can a link, a function or a neighbour do with many packets, or
over a long time? Each suspicion came from reading `src/verify` and `src/tap`. It was then played on
`tests/verify/verdicts/played_chain.h`: real taps and a real verifier, with the test as every link and function.
`mixed_troubles_test.cc` draws such stories from seeds. All CPU times are from a loaded machine, and include the taps and
the simulation. Four calm seconds at 50,000 packets/s cost 0.4 s.

## What broke, and was mended

| What was done | Result | Cause and remedy |
|---|---|---|
| A firewall holds a packet for 0.5 s and lets out 100 copies | No finding | Every extra packet with that digest counted as the returned one. Each return is now one credit. |
| A link replays, 15 s later, what passed a blind exit | No finding for 1,001 replays | Excused losses absorbed them as late, though no verdict had told a drop. They no longer do. |
| Two taps stall for 120 ms in every 450 ms, and one packet is dropped | No verdict for all 60 s of the stalls; now 1.8 s | Each stall began the wait anew. It now begins anew once. |
| Injections before a paused tap, and failovers | Some told twice, some never | After a pause many blocks leave at once, and the latest *that had been read* took the packet. A block must now have begun before the packet was seen. |
| Packets sent in identical pairs, and a firewall 0.5 s slow | 4.0 s of CPU, now 0.7 s | The witness scanned all waiting packets for each pair. It uses its index. |
| A capture of 400,000 altered packets, all with IPv4 id 0 | Stopped after 50 s; now 6 s and 580 MB | Each frame was tried as a join of 4,096 whole packets. Only fragments are tried. |

For stalls I first thought of adding their lengths to the limit. That fails for an overloaded tap, whose stalls overlap without
end, although no packet waits for more than one. So overlapping stalls are kept apart (`stalls.h`).

A stalling *link* did not show the misplaced injections in 20 seeds. It took paused taps.

## What broke, and was open when these trials ended

- **Copies on an honest path.** With a tenth of the packets drawn from three identical ones, 13 of 150 seeds gave false
  findings, and 28 with tap restarts. With unique packets none did. Once a late copy is declared missing, the next copy in
  flight takes its arrival. The surplus rolls on past the limit for as long as copies overlap. Searching longer where packets
  pass one another cut the false packets tenfold, and the failing seeds not at all. A lost copy is proven only if its group has a gap
  that is longer than the hop's delay.
- **A copy's time can be too early.** A packet that takes another copy's arrival may seem to leave before it entered. Replays of
  an identical stream on the last link then gave 84 reroutes and 84 injections at honest hops. Raising the time to that of the
  upper point removed them all.
- **A returned packet** can be paired with a blocked one as a `modify`, or its replay read as a `reroute`.
- **A reroute into a paused tap** can read as a `drop`.
- **Scans of 4,096.** They are bounded, but paid for each packet. A link that changes the envelope of an identical stream
  costs 25 times the calm CPU. One that leads a blocked identical stream around the firewall costs about 10 times. The scans could stop
  at the first copy that was sent too late, and the matcher's key could include the envelope.
- **A flood that a tap sheds** costs a record, a copy group and an index entry for each lost packet. After 10 s at 8 million
  packets/s on four cores, the verifier held 1.4 GB and was not catching up. Runs that lie wholly within a lapse need a way to be
  excused without being read.

## What held

- Connections on paths up to 3 ms apart at 50,000 packets/s, on one hop or all, with and without repeats: no finding.
- Random delays of up to 300 ms on any one hop, and constant delays of up to 2.5 s on every hop: no finding. Verdicts came up to
  20 s late, and a firewall that is 2.5 s slow makes every block unknown.
- Dropping, duplicating or rerouting every packet: exact counts. A dead link costs about 1 KB for each packet of the last few seconds.
- Unique packets with taps killed in quick succession, inline or passive, and with failovers: no false finding in 150 seeds.
- Injections into an idle chain for 200 s, then a failover: each told once.
- The address and undefined-behaviour sanitizers reported nothing, in three quarters of `tests/verify/verdicts` and 180 mixed stories. The rest
  ran out of time.

Not tried: overruns of a tap's log, clock errors beyond the simulated network's, and rates above 100,000 packets/s in the rig.
