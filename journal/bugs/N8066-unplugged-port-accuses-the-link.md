# N8066: Frames that are held as their port leaves its bridge, or stops forwarding, read as a drop on the first link.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of e2e307a6. The figures of how it showed are that model's, not our own runs.

**How it showed.** Each run had 40 stops, aimed at holds. It is what [V303](V303-last-packets-die-in-the-hold.md)'s fix leaves.

| The port | Lost | Of those, `drop at tagger>fw` |
|---|---|---|
| Is set `nomaster` | 18, 16, 16 | 7, 2, 2 (0.7.0: 10 of 10) |
| Gets bridge state 0 | 8, 17 | All |
| Is set down | 0, 19 | 0 |
| Either of the first two, with nothing held | 0 | 0 |

In one run with state 0, 78% of the chain also read `timing_noise`. That was not traced.

**Cause,** by reading. `condition_of` has the link's state, master and index, but not whether the bridge forwards from that port. Linux disables a port first and unlinks it later, so a release in between is lost with an unchanged condition. A change of the port's state alone is never seen.

**Fix.** The condition also has the state of the bridge's port. Linux disables a port before it unlinks it, so that covers both. The frames are still lost, which is V303's limit, and read `tap_overflow`.

**Not chosen.** A lapse at netlink's news of a port. The tagger does not count held frames by port, so each guest's stop would excuse its neighbours' drops.

**Cost.** A held frame takes six more reads of the kernel's memory.

**Not covered.** Where bridges are a module, it must be loaded before the tagger starts, and have its types in `/sys/kernel/btf`. `bridge vlan del` changes nothing that the program reads, and was not run.

**Test.** `BridgePortLossTest.N8066_*`. `tests/bugs/plane/unplugged_port_accuses_the_link.py --state` accused the link of 9 of 9 lost frames before, and of none of 11 after. Without `--state` it accused none of 7. It has no mark, since it has not had 20 runs under load.
