# Labelling a migration's copies on every path

Testers (models) found six ways in which a migration raised a critical incident: V106, V401, V413, V113, N7552 and V102. All had one cause. The label was worked out late, for a finding, from a table that only the full path kept.

## The rule

Behind a switched link each packet may reach each instance of the exit once, within 400 ms. Whoever finds a packet extra asks by its digest, at once, and keeps the answer with the packet.

| Option | Outcome |
|---|---|
| Mend `take()`: a list for each name, and labels by number for a flood | Not built. A flood has no digests, so forgeries could take the labels of copies, and a new owner would still need both logs. |
| Have the exit mark a copy | Impossible: no tap sees both. |
| Let a count label as many extras as the other exits had packets | Not built. On a chain with two busy servers every forgery would be minor. |
| **Ask one class about each extra packet, before floods are counted** | Chosen. The label rides where a mark's does, so caps, checkpoints and counts need nothing more. |

## What the details came from

- **Identical packets.** A sliding count for each instance looked enough. On paper it gives a pair two labels or none when the window's edge falls between the twins. So packets are numbered, and each instance has a cursor. Numbers older than about a second are closed, or an hour's heartbeat would earn an hour's replays.
- **Lazy pairing.** The old table hashed every arrival of every such chain three times. Arrivals now wait in a queue, at 24 bytes, and are hashed only within 0.6 s of an extra packet. We did not measure the gain.
- **Keys.** An arrival is added once for each key that its tap has, so the class knows nothing of renaming.
- **Gaps.** Beside a tap's counted loss both twins are extra. If the count paid for the labelled one, the bare one would be told. So a copy uses no count.
- **Late packets.** If the first twin was given up for lost, it is the packet itself. It leaves the label for the second.
- **Floods of the switch.** A multicast already has one free copy at each point, so it gets no second.
- **No room in a count.** Labels by number would make every forgery minor, and no labels would accuse an honest switch. A filter of what did not fit errs only by labelling a replay, or at most 1 forgery in 100 at 25,000 packets/s in the least room.

## Runs

`Copies.*` and `Migration.N7552_*` all fail on 55f24c82, the code before this. `tests/pilot/ovn.sh` ran twice on a machine with a load of over 100. It passed once. The other run failed, and we kept only the end of its output, which had ordinary drops from a live ping. We did not find out why.

## What is left

A checkpoint of 0.7.0 has no labels. Copies that its verifier had proven and not yet told, under a second's, are bare if ours takes over at that moment.
