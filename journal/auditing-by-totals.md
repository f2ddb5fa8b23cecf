# Auditing by totals

The [audit](auditing-points.md) compared totals only on a veth, and said only since when frames had got past. So a slow guest looked like a bypass (H401), a slow bypass looked like nothing (H407),
and a function could buy an excuse without a bound for 16 bytes (H402).

The rule now: **totals are compared wherever the counter is exact, and the excuse is the most that the surplus can have been.**

## A tap device

It counts a frame as the guest reads it, and Linux does not say how full its ring is. A frame that was dropped, or passed whole where we counted its segments, looks the same as one that waits.

| Option | Why not |
|---|---|
| Write a deficit off after 0.5 s, as on a veth | A guest that pauses for longer would be a bypass. |
| Never write it off | Bulk TCP would build up credit without end. |
| **Keep as much as the ring holds, and behind another's filter or program only as much as the missing bytes can be** | Built. With none there, only the host's administrator can put a frame past the tap. At first we kept nothing behind one, which was N2322. |

## The count

One frame may be merged, with a byte for each packet. So the bound is in bytes: all frames but one as short as can be, and the rest as that one's payload. It is loose, but proven.
At `tx` it is used only where the link passes frames whole and has no queue, since a deficit would make it too low.

By that bound a function could still buy a drop for each runt that it sends. So if nothing stands before the program, and the unseen frames average under 20 bytes, they excuse nothing.
A sender could hide a longer frame among shorter runts, on a kernel where ifb's flag crosses a veth. So that time is not clean either.

## A card

Its counter lags and counts other frames, so we kept the rule of movement, and added totals only where something stands before the program. Totals alone would let a flow hide behind the
credit of merged frames. That is reasoned: no card was run ([U6](bugs/U6-frames-get-past-kernel-tap.md)).
