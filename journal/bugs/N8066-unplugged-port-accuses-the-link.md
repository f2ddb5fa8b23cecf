# N8066: Frames that are held as their port leaves its bridge, or stops forwarding, read as a drop on the first link.

Status: open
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

**What was tried.** Nothing: it was found minutes before the last tests. One fix would mix the device's `rx_handler` and the bridge port's `state` into the condition. Another would give a lapse, on netlink's news of a port's master or state, for what that hook held in the `max_delay` before.
Open vSwitch's `del-port` and `bridge vlan del` are of the same kind, and were not run.

**Test.** `tests/bugs/plane/unplugged_port_accuses_the_link.py`. With `--state` it shows for each lost frame, and without it takes a race. It has no mark, since it has not had 20 runs under load.
