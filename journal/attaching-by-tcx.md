# Attaching by tcx

Two problems had one cause: a tap was always a tc filter. To add `clsact` stops an interface, which lost other chains' packets in 44 of 60 tries (F80). And tcx programs run before all
filters, so a chain beside Cilium, whose programs end the hook, was always blind.

**The rule:** a tap is a filter where `clsact` is there already and no tcx program is. Otherwise it goes first in tcx. It adds `clsact` only on a kernel without tcx.

## Why not always tcx

That was the plan. But each change to a tcx list calls `synchronize_rcu` under the lock that all interfaces share (kernel/bpf/tcx.c). The test that makes 100 veth pairs and 200 attachments, and removes them,
takes 8.8 s on a busy machine. A server with 500 points would take many seconds to start and to stop, so an operator needs the quick way. Filters must stay for Linux 6.1 in any case,
and now both ways are tested on a new kernel.

## What tcx lacks

| It lacks | Options | Chosen |
|---|---|---|
| News of a removal, which had stopped the first try | Ask at each drain: a call for each hook and 256 packets | The [audit](auditing-points.md) already holds the log back until it has looked, so it lists the programs too. A missing one is blind since the last look. |
| Names or priorities. At `tx` a witness ahead of the tagger would see a held frame twice. | Read the program's name: `BPF_PROG_GET_FD_BY_ID` needs `CAP_SYS_ADMIN`, which the service lacks. Have witnesses skip returning frames: an exit would then see no timing. | Each tap binds an abstract socket named for its program's id and priority. Those are by network namespace, and go with the process. A squatter can only put a tap behind another program, which the audit notices. |
| A place that a later process can find | A link goes with its process, so a killed tagger's later frames would pass its held ones. A pinned link needs a writable bpffs. | Witnesses and exits use links. A tagger attaches for good, and writes its ids into its hub's alias. Its heir detaches them by place, which needs no descriptor. |

A chain's taps attach at the same moment, so each change names the list's revision and is tried again if that has moved.

A tagger may hold only from the first program at `tx`, or the last at `rx`. The process notes the revision at which that is so, and the program compares it with the kernel's before each spell.
So a firewall that is appended later misses no frame, however late the process is.

A tap that finds a stranger ahead of it moves to the front only once frames have got past. Two agents that each always wanted to be first would otherwise blind the point 25 times a second.

## Left

- Not run beside a real Cilium. The tests use a program that ends the hook.
- At `rx` beside such a program the tagger logs and cannot hold, so a neighbour must carry its MACs.
- tcx programs stay on an interface that moves to another namespace, where a tagger cannot remove its own. The same holds if its hub is deleted while it is dead. They pass every frame on.
