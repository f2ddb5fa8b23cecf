# Trying senders' addresses and switched links

A tester (a model), who wrote none of [that design](senders-addresses.md), ran the real programs in three layouts. In most rounds the verifier was killed, the key was changed, and a switch dropped one packet, all while the case ran.
The machine was heavily loaded, so `intact` counted as good. Each case ran once or twice, by hand.

1. A way back, a NAT beside a `not` selector, and a switched first link, on one flooding bridge.
2. A mirror, and a bridge before a routed link.
3. OVN with ports.

| Case | Answer |
|---|---|
| The dropped packet | Told in every round but those that changed `switched`. There it was `settings_changed`. |
| Frames for nobody: on the way back, past a mirror and a bridge, from a port | Counted exactly, with no finding |
| A router sends to nobody, as after a false answer to ARP | `unchecked_change` with an incident, and no finding. Before ports, a `drop`. |
| Frames for a later stage, or for another guest | The link alone was named: [N4250](bugs/N4250-frame-for-another-stage.md) |
| A subnet broadcast | Critical: [N4722](bugs/N4722-broadcast-flooded-to-many.md). Now three of them leave 5,503 of 5,524 packets sound. |
| Every neighbour table flushed | All 6,264 packets sound |
| A NAT moves packets into the exception | `unchecked_change` |
| An aimed drop in a live connection, on a switched link | Told, with no label |
| The same, where a block has one packet of the connection | Told, and labelled, as the manual warns |
| A migration's copies after a new key | Critical: [N4723](bugs/N4723-new-key-unlabels-a-migration.md) |
| `switched` turned off and on during the copies | It is a new path, so about 800 packets were `settings_changed`. Copies had the label only while it was on. |

`Histories.*` now leave a finding's new `digest` out when they compare answers across a new key. No second model has checked that.

Reading found [N4720](bugs/N4720-router-taken-for-a-bridge.md), and the old scripts [N4721](bugs/N4721-bridge-accused-of-a-flooded-frame.md).

The rule that excused a flooded broadcast had been tested with one copy, and the core happens to call only the first a `reroute`. A real bridge found that at once.

**Not tried.** A tap's death during these cases, a chain that is only counted, and OVN between two hypervisors. `ovn.sh` passed where `intact` is good. With `PILOT_TIMING=1` on the loaded machine, its blocks were `timing_noise`.
