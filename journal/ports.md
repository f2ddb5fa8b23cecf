# Ports

**The problem.** A point was an interface's name. A model that tried ee3e5331 as a provider would found three things (its figures, not our runs). One stopped guest hid 20 of 20 drops of another ([P1](bugs/P1-stopped-guest-hides-drops.md)).
A reused name showed a stranger's connections to the first tenant ([P2](bugs/P2-reused-name-leaks.md)). With a port change each second, 2 of 600 drops were told, since each change began new logs.

**The rule: a point belongs to a guest, an absent one is idle, and ports are not settings.** `Hooks` go by interface index and know no names. `Bindings` says which index a point means.

## What tells one guest from another

| Option | Why not |
|---|---|
| The switch's port id | The switch keeps it, and could make a live port look absent. |
| A word in the point, `port ADDRESS`, as in the study's trial | Plain points would still leak, and each change would still be an `apply`. |
| The interface's own address | Our first plan. But Calico gives every veth the same, and udev derives one from the name, so a stranger would match. Both are from memory of those systems, and were not run. |
| The index | It is new at each restart of a guest, and is used again after a reboot. |
| The bridge that it is in | With OVN, all guests share one. |
| **A veth's peer's address, or a tap device's own** | Built. It is fixed once the guest has run, so a guest cannot choose whose interface comes next. |

A function that returns with a random address looks like a stranger. To watch it may leak, and to call it idle would accuse its links. So it is blind, and the operator gives it a fixed address or writes `reserved`.
A name that was never found is blind for the same reason: it may be a slip. A row has no such doubt, since it states its guest.

What outlasts a lost disk or lost news is in [Knowing an interface again](knowing-an-interface-again.md).

## Birth and death

At birth the tap fills its map, attaches, and reads the link's counter. If the program has counted as much, there is no lapse ([N4692](bugs/N4692-a-ports-lost-race-blinds-the-chain.md)). Otherwise the counter bounds it. We first meant to leave this to the audit, but a tap device's merged frames could hide the surplus, and a port that goes within 0.5 s would never tell it.
The audit still tells the frames that waited in a guest's ring.

The study took a dead port's last counters from `RTM_DELLINK`. As we read veth's driver, it derives its received count from its peer, which is gone by then. So we use no count: a port that was up and never seen is a lapse, and so is one whose filters changed or whose audit was open as it went.

Linux takes an interface out of its lists before it takes the programs off. So the tap first asks which hooks are off, and only then whose interfaces have gone. In the other order, a port that went between the two would read as a program that was removed.

## Sixty-four servers

`tests/pilot/many-servers.sh` has one two-way chain on 64 servers, each a namespace with its own tagger and exit. In its one run, on four busy cores, 46,051 packets were clean. 844 were only `intact`, which is about what the 56 quiet guests sent.
All 128 drops were told, with each guest's server or address, and honest traffic had no finding. No port changed meanwhile, and all shared one clock.

## Rows

A tap needs points to be in the kernel, and directions, link talk and the check of addresses all go by them. So a row carries no stage or direction, as the study had it. The settings have a point for a whole set, `ports/web:rx`, and a row fills in the name and addresses. No rule about settings had to change.

The rows are kept in their chain's record, so we thought that backups, caches and retirement needed no new code. A restore [did](bugs/N4600-restore-loses-ports.md). The cost is that each change writes that record and sends it to the gateways. That is why a chain has at most 1,024. It was not measured at fleet size.

States are asked of the taps when they are read. Through heartbeats they would be up to 4 s old, and each would cost the leader memory.

No version tells a verifier that a tap lacks a row. So a `put` waits until the taps have saved it, and a tap that starts from its disk is blind until the cluster answers. A guest that is started against a failed `put` reads `inject`.

**Measured.** `tests/bugs/kernel/guests_come_and_go.py`, with a put and a delete each second: 80 of 80 drops on the two end links were told, under one version, and no packet was of unknown contents.
On a two-way chain of two functions, with a new key halfway, two runs of 30 s each told 300 of 300.
