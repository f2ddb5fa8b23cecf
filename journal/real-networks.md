# Fitting the networks that providers run

A pilot of 207f277 (not our run) read 99.9% clean on one fixed path, and `tampered` on nearly everything else: a failover, ECMP, a routed hop, steering by protocol.
The counting core already knew instances, routes and mirrors. This is how the product came to use them. [docs/reference/networks.md](../docs/reference/networks.md) is the manual.

## The chain file

Two rules keep it small. Today's keys keep their meaning, and each new key sits on the thing that it is about.

| Need | Key | State |
|---|---|---|
| Instances | The plural of the tap's key, a list of `{ name, node, points }`: `witnesses`, `exits`, `taggers` | Built |
| A routed link | `routed` on the function that it leads to; `exit_routed` | Built |
| The chain's traffic; what must cross a function | `select` on the chain; on the function | Built |
| A sensor | `mirror = true`, and no `leaves` | Built |
| Where a permission holds | A selector after its name in `allow`: `"send tcp port 443"` | Built |
| Both directions | The word `back` in a point | Built |
| A declared queue | `queues = ["eth0"]` beside a tap's points, for the link that leaves it | Not built |
| Geneve | Its port, or the word `geneve`, in a point | Built |

A key that is not built is refused as unknown.

We also weighed a `[[chain.link]]` table with `from` and `to`. It names each stage twice, and must be rewritten when a function is inserted. `instances` was taken, by inline functions' addresses.
An instance needs a `name` since verdicts show it, and a node's name would show tenants the provider's servers.

## Joining and leaving without a gap

Every change used to raise the chain's version, which begins a new log at every tap.

| Option | Cost |
|---|---|
| A new version, with a gap | About 1 s of unknown contents for each step of an autoscaler, and 33 s of doubt at a function that may drop |
| A new version that the running verifier goes on under, as with a new key | Feeds, sources and names all change under a live verifier. A next owner must do the same from a checkpoint, so there are two paths. |
| **Keep the version, and replay from the checkpoint with the new list** | One path, that of a crash. It reads a few seconds again. |

The third lost one thing that versions gave for free. A verifier that is cut off from the controller, and not from its taps, would call all traffic through a new instance a `reroute`. So the chain has an
`instances_version`, taps repeat a log's start when it rises, and a feed waits while its tap knows a later one.

A source that the checkpoint lacks gets a new chain's gap. One that the list lacks is a gap from the checkpoint until the verifier heard, and is not read again: it may be dead, and it is no longer
the verifier's to call. If the list has changed more than once since the checkpoint, an instance may have come and gone, so every point gets such a gap for an unknown one. These gaps excuse, and keep no other instance's packet from being clean.

What the simulator and the pilot found:

- A tap that never answered got a stand-in log with a fixed id. The next owner made the same id, took it for the same log, and left out the gap: false `reroute` or `drop` in 8 of 600 seeds.
- A tap that joined again within a minute still had its retired log of the same version, and the reader was given that first: 4.8% of a phase was `tap_blind`.

## A silent instance

The core waits for every source. After about 1.5 s of silence, while a sibling answers, an instance is *written off*: it gets a gap up to the present at each step, and runs from that time are thrown away if they come after all.
Reading them late would date them after their true time, and they would be extra. The sibling's word is needed since a verifier that was itself paused hears nobody.

The price is that a tap which is merely cut off for 2 s costs coverage, where a single tap's silence costs only time. Waiting longer would break the 2 s for every packet of the other instances.

A blind single tap keeps all blocks of its time from being clean. One of several does not, or a standby whose port is not there yet would blind the chain. What it lets in unseen is extra further down, and has its stray record.

## Guessing across a fork

A run is guessed to be the next packets of the point below. With several logs below, each upper source gets all their runs, in the order in which they began. The guess still holds for active and standby, and fails under ECMP,
where the run is fetched. Exit times are found as before: we counted 1% without one, which were the firewall's drops.

Simulator, a firewall and one more function, three seeds of 30 s; each way has its own 80 us of jitter. Clean packets, and bytes beside each packet:

| Instances (firewall, function, exit) | 100 packets/s | 300 | 1,000 |
|---|---|---|---|
| 1, 1, 1 | 100%, 40 | 100%, 24 | 100%, 17 |
| 1, 1, 2 | 93%, 63 | 99%, 48 | 100%, 38 |
| 2, 1, 1 | 64%, 111 | 97%, 88 | 99%, 73 |
| 2, 3, 2 | 70%, 159 | 98%, 127 | 100%, 97 |

We first took the loss at 100 packets/s for lost exit times. It is `timing_noise`, and we suppose the cause is that the path model expects one queue; telling it each packet's way is untried. So is a guess by the connection's last instance, which should save most of the fetches.

The pilot found one more thing, on a machine at a load of 100: `drop` and `inject` of one burst of honest packets before two exits, in two runs of two. A tap's times never fall, so a core that is held up between
taking its place in the ring and reading the clock makes the next packets late. A guessed run hides that behind its first time, and a fetched one does not. It is now [mended in the tap](bugs/N1520-late-clock-reading-beside-a-fork.md). Until then, runs beside a fork
began as guessed ones do. Doing so under two keys too gave false drops in 33 of 600 seeds: a saved core then holds former names from after its present.

## Several taggers

A tagger's log has its own blocks, MACs, numbers and wall clock, and the ledger already names flows by log. So each tagger gets an `Entry`: an assembler, attribution, judge and strays of its own, around the one core.
A core for each tagger would need every log anyway, to know what is no injection. Marks and checkpoints have a part for each tagger, by its place in the list; that is why only the last can leave under the same version.

A silent tagger's open blocks wait for it, and do not count against the chain's completeness. Closing its log would have been simpler, but a tagger that was only cut off comes back with the same log, and its numbers would be used twice.

The simulator found three faults: a tagger that came and went unread had no gap; the stand-ins for a written-off run were dated after their gap; and two new taggers gave the same name to the record for the time before their first logs.

## Routed links and selectors

The envelope hashes the Ethernet addresses together with VLAN tags and trailers, so the core's mask could only have let a router change all of them. Instead both taps of a routed link hash single hosts' addresses as one value.
The point's own `mac` still shows a packet that is addressed to nobody. The guess tries up to 7 more of TTL, so it needs no fetch.

A verifier sees no headers, so taps must tell it each packet's route. A new field would have had to be in every sum, detail and absent list. Bits of the tag would break the field code under `nat`.
Bits of the envelope are in all of those already. Four of its 38 keyed bits leave 34, above the promised 32; hence the limit of four functions.

## Sharing a trunk

| Option | Cost |
|---|---|
| One slot for the trunk, and the tap's process tries each chain's selectors | A full ring blinds every tenant, and a tagger cannot hold one chain's frames |
| Whole selectors in the kernel | A loop over all chains for each frame, and a second copy of the selectors' meaning |
| **A trie of VLANs and prefixes in the kernel, and whole selectors in the process** | Chains cannot be told apart by port alone |

The kernel's *slice* only has to hold all that the chain selects. A frame is looked up by each address, and goes to both chains if they differ: giving it to one would be a `drop` in the other, wherever that has a point of its own.
A point that is not sliced pays one comparison.

## Geneve

The tap's logic takes VXLAN with the chain's VNI, so the reader of the ring copies a Geneve datagram under such a header. That also gave points a `vni` of their own, which OVN and gateway balancers need.

The options were the question. OVN's names the logical port to which a packet goes, so ignoring them lets a link lose a packet behind the point, where a firewall gets the blame or the excuse. Hashing them into the envelope
works only if both ends of the link are Geneve points. So they are a part of how a packet must be addressed, like the outer IP addresses.

## Ordinary equipment

| Case | Chosen | Not chosen |
|---|---|---|
| A cleared "don't fragment" | A part of `normalize`, which may cut packets anyway | |
| A flushed NAT entry | `flush` takes the 2 s of silence after which a NAT may pick anew down to none | Allowing it with `nat` alone would end the finding for a connection that is translated in two ways |
| SYNPROXY | The selector `handshake`, with `send` and `drop`. No data can be forged under it. | A model of the proxy's four packets in the witness. It would be narrower, and need state for each SYN of a flood. |
| A bridge that cuts IPv6 fragments anew | A key of the chain, under which all taps name fragments with the id 0 | An alias would need no key, but leave all those blocks unknown. A key of the link would need two digests for each packet. |
| A service header's index | Live, it moves from the digest to the envelope, as the TTL has | |
| That header, and VXLAN on other ports, in files | Only the comparison of captures looks inside | Teaching `layers_of` would change the digests in stored manifests |
