# A switch's own drops and copies

A tester (a model) put a chain on real OVN. A security group's drops read as tampering at the chain's drop rate, and OVN delivers to both hosts during a migration, which is an `inject`. The links are not trusted, so neither may be excused.

| Option | Why not |
|---|---|
| `may_drop` and `may_send` for a link | Every aimed drop and forgery there would read clean. |
| Copy the security groups into selectors | The switch's rules change without the chain, and a link can forge what is left out. |
| Label every drop on a declared link | One packet taken from a live connection would be minor too. |
| **Label a drop only if the link lost all of that connection's packets in the block** | Chosen. Rules and stopped guests refuse connections whole. |

Only the last was built. The finding is still told, and its block is still `tampered`. The label works as `congestion` does.

**Drops.** The plan said "unless its connection crossed that link in the same block". The verifier does not know by block which packets crossed which link, but it knows how many the connection has there. So the rule is a little stricter:
a connection that also lost packets elsewhere gets no label. A pool's block now counts its connections' packets, on such chains only. A drop waits until its block is closed and decided.
Such a wait would have held up all earlier rounds, as other loose findings do, so it holds only its own. The claim is in the checkpoint and the result is not, so a new owner checks again. Any path that cannot check drops the label.

**Copies.** [Since 0.8.0](migrations-copies.md) they are labelled before they are findings. As first built: the core knows that an extra packet is a replay only within one tick, and not by which instance. Exits log every digest anyway, so `ExitCopies` pairs them outside the core. One pair labels one finding, of the same digest, instance and time ([N5305](bugs/N5305-copies-lose-their-label-at-a-move.md)).
A link that forges a packet to both hosts has two findings and one label.

**What it costs.** A switch that blocks a whole connection, or all of them, in bad faith raises only a minor incident. So does one that aims at a connection with one packet a block. That is why no link is switched by default.

**Tests.** `Switched.*`, `Causes.WhatASwitchDoes*`, and `tests/pilot/ovn.sh`. That has two hypervisors, and OVN itself makes the migration's copies, by `requested-chassis`.
