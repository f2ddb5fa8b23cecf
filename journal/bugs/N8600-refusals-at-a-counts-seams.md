# N8600: As a count begins or ends, a few of a security group's refusals are ordinary drops.

Status: open
Class: WRONG

**Found by.** A developer (a model), in a simulated test for [V102](V102-count-drops-switched-label.md).

**How it showed.** A switched link refused 25 packets a second, and the chain was counted for some seconds. Of 200 drops, 6 lacked the label: one as the count began, and five that the core told in a stray as it took over again. The losses are real, and a `drop` is never critical.

**Cause.** From reading: a drop claims the label only if the core names the tagger's packet, and it is then checked by that packet's block. Beside a seam's gap there may be no such packet or block.

**Tried.** Drops that were already waiting for their blocks now keep the label, by their service alone. We also let a block that was read from its middle go by that. It changed nothing, and was taken out. The next step is to let a named drop with no block wait for the survey of its service.

**Test.** `RefusalsAtSeams.Open_N8600_*`.
