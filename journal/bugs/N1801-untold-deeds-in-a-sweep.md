# N1801: nine of 100,000 simulated seeds have a deed that is not told

Status: fixed
Class: WRONG

**Found by.** The sweep of [N1800](N1800-false-findings-in-a-sweep.md).

**How it showed.** The checker found a deed with no finding and no excuse, on 27175e74. No harmed block read clean or intact.
Below, seeds marked * follow 989396430, and the others 27251169340. We (a model) traced each by printing the core's gaps and halves beside the truth.

**Four were the product's.**

| Seeds | What happened | Rule |
|---|---|---|
| 01593*, 26465 | A packet was led round a function beside a lapse, soon after a drop of its connection on the link below. The drop took the extra packet as its altered form before the link above had proven those bytes missing, and the lapse then excused that. | An extra packet is paired by its connection only once no hop above still holds an earlier entry beside a gap. |
| 22000 | A replay of a lone packet in a shadow passed for "copies", which no count bounds. That left the lapse's count for an injection. | Where nothing may be blocked, an exit beyond its class's entries spends the count like any other. |
| 01441* | A keepalive that had met a shadow was replayed. The replay passed for the copy that the link might still hold, and made a cut, so its block was vouched for and nothing showed the deed. | Where nothing may be blocked or sent, no class is vouched for of which more left than entered. |

**Five were the checker's.** Each is a history with the logs of one in which [the rules](../../docs/internals/deciding.md) ask for no more than was said.
The checker knew that a copy can leave a hop in the next one's place, but used that for only two of the six ways in which it matters. `CopyGroups` now gives the unbroken stream to all.

| Seed | What happened | What has the same logs |
|---|---|---|
| 10711 | A keepalive lost a copy, and went on for 4.3 s until the exit was killed | The link held each copy for one period, and the last came out while the exit was dead. The blocks were unknown. |
| 07499 | A packet entered a link unlogged, and a keepalive of that time was replayed 4 s later | For that class, an unlogged copy that each later one stood in for. No count bounds copies. The blocks were unknown. |
| 78068 | A keepalive's first copy was in the pool and was dropped. The finding came 4 s later, in the stream's own flow. | The loss of the last copy. The pool's block was unknown. |
| 03988* | A keepalive lost a copy, and a packet of its connection was injected there as it ended. That was told as `modify`, with both under `or`. | The last copy was altered. |
| 14432* | The packet that a witness failed to log was itself injected, and was counted in an unknown stray. A drop above spent the lapse. | A lapse's count holds once above its tap and once below. The checker already allowed that for every other unlogged packet. |

**What was not done.** Holding the replay of 07499 to the lapse's count would need the core to remember which gap each recalled copy came from, for as long as its stream lasts.

**Test.** `Firewall.N1801_*` for the product. `AuditedKeepalive.*` and `DroppedTwin.N1801_*` plant an error beside each thing that the checker now allows.
