# Telling congestion from aimed drops

In a pilot (not our run), TCP that filled a shaper raised eight incidents, and the advised filter kept those and hid five aimed drops. [The manual](../docs/reference/networks.md#congestion) has what we built.

| Option | Why not |
|---|---|
| Make a queue's count a gap, as a tap's own losses are | The blocks would be of unknown contents, though the loss is proven. A gap also excuses the hop below. |
| Trace `kfree_skb`, and so learn just which packets a queue dropped | It would close the room that other traffic's losses leave. But it is a second program, on every drop of the machine, with more privilege. |
| **Label proven drops from the count, after the core has told them** | Chosen. A wrong count can then mislabel a finding, but never remove one. |

A qdisc counts a merged frame as one drop, and a tap logs it as up to 45 packets. A count of packets would so leave nearly all of TCP's losses unexplained. We first let a frame's packets share one count. But a shaper that cuts frames counts each packet, and its spare counts hid aimed drops (N1760). Nothing in a count says which it did, so each packet now takes one, and a shaper that does not cut leaves most of TCP's losses as `drop`.

Which counts are used is not saved in checkpoints. A new owner instead uses none from before its core's start, which errs towards `drop`.

Unexplained slight loss was already `info`, the least severity. Rather than raise it for every chain, congestion got a lesser one, which is not pushed by default.
