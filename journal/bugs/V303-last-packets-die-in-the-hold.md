# V303: What a guest sent just before its port goes down is lost in the hold.

Status: limit
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** In 150 stops 26 datagrams were lost, and read `drop at tagger>fw`.

**Cause.** A held frame goes on by the interface at which it was held. It was in the log already, and no lapse covered it.

**Fix.** The accusation is mended for a port that goes down, and since then for one that leaves its bridge or stops forwarding ([N8066](N8066-unplugged-port-accuses-the-link.md)). As a frame leaves a spell's queue or a parking queue, the program compares its interface's state, bridge and index with those at the hold. If they differ, it counts the packets as a lapse of the kind `kSendFailed`, for each chain that the queue may have had.

**Why the loss stays.** A frame at `rx` is a frame of its interface: a bridge forwards it by that port's state, VLANs and filters, and netfilter matches on it. When the port has gone, so have those.
To send the frame on by another interface would take it past the host's rules, or into another tenant's network. Nor can a tagger let it go in time. Take two histories that agree until a frame is held; in one, the port then goes down.
No program of ours runs between the request and the port's end, and the timer is up to `max_delay` away. So a tagger that ever holds at that point loses a frame in the first history, and one that never does has no clean block there. A `tx` point behind the port does not lose it.

**Review of the proof,** by a second model. It holds **with tc hooks only**, and does not show that no fix is possible. The units have CAP_BPF and CAP_PERFMON, which allow a tracing program at the start of a close, an unplug or a tap's detach.
That could wait, for `max_delay` at most, until the hook's queue has left. Nobody has tried it or ruled it out.

**Cost.** The blocks around such a stop read `tap_overflow`. A held frame costs about eight more reads of the kernel's memory.

**Test.** `HoldLossTest.V303_*` and `V403_*`, which fail without the lapse. `tests/bugs/plane/last_packets_die_in_the_hold.py` first asked that nothing be lost. It now checks the limit: only a stop's last frame is lost, with no finding, and as many read `tap_overflow`. A second model found that any doubt had counted, and that no loss was demanded; both are mended. In its one run since, 23 were lost in 40 stops, and none accused.
