# Naming deeds among copies and gaps

The counts say how many deeds there were at least ([deciding-by-counts.md](deciding-by-counts.md)). Which halves are told together, under which name and in which block,
was still wrong at times. The simulator objected to a finding in 33 of 12,000 seeds, the plain reference to 22 of 25,000 small histories, and dense tampering drew some 30 objections.

We guessed that one rule would do: list every deed whenever the packet has lately had a copy. It would have cost a memory of every packet, and mended less than half.
Read one by one, the cases had seven causes.

| Cause | Rule |
|---|---|
| An extra packet took the first missing twin, though that was old or a gap's, and its own was proven a moment later. | A half tries the gaps' counts first. An old twin or a gap is the last resort, taken only when nothing that it fits can still be proven. |
| The half that tipped the count was told, though a gap had since paid for it and a pair was left over ([N162](bugs/N162-reroute-round-a-nat-told-twice.md)). | The finding goes to what the matching leaves over. |
| `or` listed only the matching's own choice. | It lists the reading of every half that fits. Bytes that are missing above are never another packet's altered form. |
| A range left out later copies, which were still waiting for their limits. | An entry is doubted as soon as an exit that it may be is. A range also reaches back over a tap's stall. |
| One early reroute swallowed two missing halves. | The class counts how many it has had told ahead. |
| At a function that may drop, a packet that had entered unlogged came out free, and left the gap's count to a forgery. | It is charged, and no longer expected. |
| The checker knew that among copies the halves of two deeds mix, but not on which links a reroute's halves lie. | See below. |

## What the logs cannot show

A link replays one copy and leads another round the next function. That link's count balances, and one copy is extra on the link below. A lone replay there leaves the same logs, so
`inject` there is all that any verifier can say, and it is true: an extra copy appeared. Likewise a reroute whose copy makes up for a drop further down leaves the logs of one drop.
`or` lists single deeds, since with two anything is possible. The checker now matches each half by its link. In return it has a new check: no connection has more packets counted than it had deeds.

Of 200,000 small histories the reference still objects to two, which it should not:

- `1.5.1.5.125.332`: a drop, a forgery and one unlogged packet. Had the forged packet been the unlogged one, and the dropped packet been altered into the other, the logs would be the same. That is what is told.
- `5.2.0.0.141.173`: a retry is inside a link during an overflow. Copies that touch a gap are excused without a count, and their blocks are of unknown contents.

## What failed

- Letting every half wait for a better twin paired a late arrival with another link's drop. An arrival is taken at once.
- Charging every expected packet to the gap is unsafe at a function that may answer or cut it, since one packet is then several. Those stay free.
- Striking any recalled packet off as it came out in a shadow accused an honest hop in 4 of the oracle's 80,000 logs. Only one that the link above has announced is struck off.
- We weighed holding a finding back until all later packets are decided. On a busy chain some blocked packet is always undecided, so it would have cost each such verdict up to a second.
- A flag for "something unhealthy has entered lately" excused too much after any gap. The names are kept instead.

## A flood made sequels of everything

Once halves had been forgotten, no search could prove a new deed for 30 s. Plain sums now do: a half that no gap excuses is a deed if no half of the other kind is left unpaid.

## Result

The same 12,000 seeds have no false finding. Of 17,000 fresh ones three had: one more pairing beside a gap, now mended, and two whose causes lie outside the core.
