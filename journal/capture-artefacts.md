# Captures of the same packets that differ

## The problem

`verify` digested each capture's frames alone and compared digests. Fifteen small cases of made-up traffic showed what
that costs. An exit snapped at 64 bytes gave 200 `modify` of 200 packets, and VXLAN at one end gave 200 `drop` and 199
`inject` for one real loss. GRO, a bond, ERSPAN and NFLOG hooks each read as mass tampering. Worst, when both captures were
snapped alike, a changed byte past the snap length read `clean`. (These figures came with the faults' reports, and are not our runs.)

## Options

| Option | Why not, or why |
|---|---|
| Refuse unlike captures | Right, and useless: nearly all real pairs differ somehow. Kept for four cases that hold too little. |
| One canonical digest: the innermost packet, cut to wire size | It changes every stored manifest's MACs. A capture does not say what size GRO merged, and no digest of a whole packet can be compared with half of one. It would also uncover a tenant's own tunnel headers. |
| Teach the verifier each artefact | The live system has none of them, and the verifier holds digests, not bytes. |
| **Match frames with the entry's bytes first** | Chosen. A frame that proves to be an entry packet takes that packet's digest, whatever version wrote the manifest. All else keeps its own digest, so the unchanged verifier finds it. |

Only the last was built; the others fail on the cases by construction.

The digest did change in one way, keyed on a byte in the manifest's header: new manifests leave out MPLS, PPPoE, switch
tags and NFLOG's header, and name inner connections. That helps `verify` without `--entry`, which has nothing to match.

## What keeps a leniency from hiding tampering

Each artefact is also an attack. An unfinished checksum kills a packet, a second sighting is a replay, and wrapping
one packet in VXLAN takes it past a firewall. Three rules answer this.

1. **Habits.** A first pass surveys each file. An artefact is accepted only where the whole file shows it. Learning from the
   first packets while streaming was rejected: tampering with the first packet would teach the wrong habit. The price is
   that files are read more than once, and a pipe is kept in a temporary file.
2. **Each byte once.** A merged or split frame must be tiled exactly by unseen bytes of originals. An original is passed on only
   when whole. So a lost piece is a drop and a repeated one an injection.
3. **Doubt.** What could not be compared makes its block `not_captured`. This is applied to finished verdicts, and only
   ever takes `clean` or `intact` away.

A capture's own loss count goes to the verifier as a tap's lapse, and a cut-off end as a tap that is down, so the live rules
serve. Treating the cut as an overflow was a wrong guess: 1,182 packets that a function's capture never reached read `reroute`.
So was doubting every IP packet that is shorter than it says. A public DNS capture has 15 such packets in frames that it calls
whole, and its coverage fell from 100% to 68%. Now the file's word counts, unless the frame is as long as the snap length.

## Smaller decisions

- **Out of order, or a clock step?** The times alone cannot say. Both orders are scored by how many packets they leave
  overtaken, against the entry, and the better one is used. A file with both faults gets only one mended.
- **Chatter.** The manifest counts the entry's LLDP, so it is made up at later points. It gets the arrival time of the next
  real packet, not one derived from the entry, or a MAC could be confirmed from timing that never crossed the chain.
  Ignoring all ARP was rejected: on a bridged chain a dropped or forged ARP is real tampering. A lower TTL is the evidence of
  a router.
- **VLANs.** A tag that covered the VLAN id would break on every link or firewall that retags. Live, the tag leaves it out, and
  only findings keep two VLANs apart. In files the tag has the VLAN's rank of appearance for those addresses and ports,
  which survives renumbering. The digest has it too: with the tag alone, equal packets in two VLANs were paired wrongly.
- **pcapng is read here,** since libpcap refuses mixed interfaces, and hides interface ids and loss counts.

## Cost

One run each on a busy machine, so these are rough. The input is 1,000,000 packets of the reference mix at 50,000 a second,
with a manifest from 0.2.0. Times are CPU. Both columns use 0.2.0's deciding.

| Exit capture | 0.2.0 | Matched first |
|---|---|---|
| Untouched | 0.6 s, 30 MB | 1.8 s, 34 MB |
| 1% altered | 2.2 s, 44 MB | 4.6 s, 61 MB |
| 600,000 packets missing in a row | 2.3 s, 246 MB | 5.2 s, 716 MB |
| Two halves joined | 2.5 s, 333 MB; 7,286 blocks falsely tampered | 6.0 s, 553 MB; none |
| Snapped at 64 bytes | stopped after 60 s of false findings | 2.7 s, 38 MB; none |

Nothing has been tuned. The entry is read three times and the other captures twice, and each frame is copied.

## What is left

- A link that recuts TCP segments, or that wraps or doubles everything as a capture might, is not seen in files.
- The IP ids, and PSH, of all but the first segment of a merged frame are gone, and are not compared.
- Without `--entry`, merged, wrapped or doubled exits are `unknown`.
- A mirror port that copies both directions onto one Ethernet interface looks exactly like a replay. It read as one, and is now
  `not_captured`.

The habits here proved too loose; [capture-habits.md](capture-habits.md) has what replaced them.
