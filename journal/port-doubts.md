# A doubt is its own port's

**The problem.** A lapse at one port was a gap at the whole tap. Each lost race at a guest's start hid its neighbours' deeds for 3 s ([N5303](bugs/N5303-a-missed-frame-doubts-the-whole-side.md)), and one blind port hid them for good ([Q15](bugs/Q15-strangers-veth-hides-drops.md)).
To own up to unread frames ([R802](bugs/R802-unread-frames-read-drop.md)) would have made nearly every start such a lapse. But a verifier sees no Ethernet address, only a keyed hash of each packet's headers.

**The rule: a lapse names its port's addresses, taps say which hash has which addresses, and the core asks about each missing or extra packet.** What is not known is doubted, so a lack of headers costs findings and never accuses.

| Option | Why not |
|---|---|
| Never lose the race, by a program at a tracepoint that sees every interface | It would run for each packet of the host, and see strangers' frames. |
| An exact count alone | One frame may be a thousand merged packets, and unread ones are in no count. Most first frames are ARP or DHCP, which use none of it up. |
| Excuse only headers that no exit has delivered | A guest that migrates or restarts has the headers that it had before. |
| Some bits of the envelope for the receiver's address | It has none to spare above the 32 that promise 3 needs. |
| Give the addresses only with a run's details | It costs honest traffic nothing. But an extra packet's run is not fetched until it has been told. |
| Turn findings into doubts after the core | A flood is counted without envelopes, so a busy blind guest would be accused, or hide everything. |
| **List headers in the runs, and answer the core's question** | Built. |

Only the last was built. The others were judged by reading.

## Whose a packet is

| The packet | Is doubted if |
|---|---|
| Missing before the exits | It is for one of the port's addresses, or for a group |
| Extra after the taggers | It is from one of them |
| Either, if the port is blind or is at a tagger | Also if no tap has logged its address in ten minutes, since the guest may use one that its row lacks |

A blind guest may also send under a neighbour's address. Nothing tells that from a forgery. We tell it, and name the tagger under `or`, since otherwise one blind port would hide every forgery again.

Such a lapse spoils no other block. We first meant to spoil all blocks if the guest had lately been seen. But a block that lacks a packet is doubted anyway, and a dead instance of several has always had only its record.

## What it does not confine

- **A routed link** changes the addresses.
- **A count** has no headers for what is missing.
- **A new owner** knows a header only once it is repeated, within 3 s.
- **A set without `mac own`** lets a guest use any address ([N8061](bugs/N8061-second-address-of-a-late-port.md)).
- **Edition 5,** and more than 512 lapses of ports at once.

In each the lapse is what it was before: the whole tap's, with its count.
We first took that for harmless. But two kinds of lapse were new, and so hid what 0.7.0 had told: [unread frames](bugs/N8060-quiet-starts-hide-drops.md), and [a guest's new address](bugs/N8062-one-guests-new-address-blinds-all.md). Those now excuse only their own guest's packets, or none.

## Costs

A chain with no set of ports pays one test of a pointer for each packet. One with a set pays a comparison, and a look-up in a small table when the header changes. Each header in use adds 19 bytes to each tap's log every 3 s.
That was not timed.

One run of `bench cloud` for 90 s, on four crowded cores, told all 395 deeds beside 180 changes of ports, with no wrong verdict. Its timely coverage was 98.2%, and `status` once called the verifier late, in the reload.
