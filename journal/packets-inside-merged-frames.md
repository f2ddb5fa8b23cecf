# Packets inside merged frames

A capture may hold a packet only as a part of a merged frame. If that packet is new there (added, altered or translated), later captures must know it however they cut the stream.
They did not: [N2712](bugs/N2712-drop-behind-merged-nat-counted-as-many.md), [N2713](bugs/N2713-replay-in-merged-frame-accuses-next-link.md) and [N2940](bugs/N2940-altered-segment-in-merged-frame-blames-next-hop.md).
In 600 of a tester's random chains, with at most one deed each, 16 blamed a wrong hop or told the deed several times.

| Option | Result |
|---|---|
| Keep the whole frame, with a range of bytes for each packet | Not built. Every reader of an original, and the ties of the next function, would need the ranges. |
| Always cut a function's merged output into its packets | Not built. IP ids are then guesses, and a frame that arrives as it left would be compared less exactly. |
| Cut a packet out only when it needs a fate of its own | Chosen. 4 of the 600 were left. |

`Dissected::cut_out` makes the packet that an offload would. Its IP id is a guess, so a later frame may have any id that the merged one allowed.

Two of those four were [N2941](bugs/N2941-shifted-segment-taken-for-later-ones.md). One was a joined frame that arrived altered in the same size, and so was not divided. One was a cut-out packet that kept its translated connection.

A function's merged frame that cannot be tied is now cut too, if one of its first two segments can be. After that, none of 1,200 chains blamed a wrong hop or told a deed twice. In 11 the deed got no finding, and no harmed packet was vouched for.
