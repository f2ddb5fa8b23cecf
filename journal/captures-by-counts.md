# Capture files: bounds, not choices

## Problem

The aligner chose which copy of an identical packet each frame was, by the clock. A census then counted the copies again, and a gate took back the verdicts that rested on a wrong
choice. At a NAT, a class followed each guess among lookalikes through a first reading of all the files. Each had been patched several times, and honest captures were still accused: 19 of 30 with stalls
behind a firewall, and 25 of 30 with clock steps ([N775](bugs/N775-stall-after-firewall-among-copies.md)). Putting the new core under the old aligner changed neither number, since the core took the choices for facts.

## The rule

A capture has come at least as far as the latest packet that it has shown. A packet is an **anchor** if it can be only one of those that were sent. Any other copy lies between the anchors
around it, and the core gets exactly those bounds for each packet, and counts. Datagrams that differ only in their ends are one family at a NAT, as they are live. Where no tie could have been made, the core gets a gap.

## Options

| Option | Result |
|---|---|
| Keep the aligner, the census and the gate on the new core | 584 of 594 tests passed, and five scripts failed that had passed. N775 and N1083 stood, and N840 in part. |
| Only a packet with no copy at all is an anchor | Not built. A looped capture or a pure stream would be one stretch, held whole in memory, and one drop would leave every loop unknown. |
| **A copy is an anchor too if order and clock agree by a wide margin** | Chosen. |
| The user declares each link's rewrites, and all else is unknown | Not built. Ordinary captures would need flags to read clean. Each habit is named in the result instead. |

By order alone a frame is the oldest copy that is due. It is a later one only if that copy is missing, and then the clock is out by the time between the two. So a copy is an anchor if its neighbours
are four times further away than the clock has lately been out. A drop can never meet that margin, since it makes the error equal to the distance. It takes a clock that steps back by one period at that very packet.
A packet with no copies has its neighbours at infinity, so there is one rule and no threshold in milliseconds.

## What failed on the way

- **The next anchor is no upper bound.** A copy may overtake it. So the bound is raised by what the clock says, and, if the copy still seems to leave before the oldest of its class entered, by the whole 400 ms.
  With the clock's noise counted once, 1 of 1,200 NAT chains had a dropped lookalike vouched for. It is counted four times.
- **True bounds alone let a replay and a far drop cancel** (N570): 600 copies that each overtake an anchor are an honest history. Live, real times rule that out. Here such a copy is doubted.
- **An altered packet at the clock's time** read as a drop and an injection, whenever it seemed to leave a microsecond before it entered. It gets the next anchor's time. A wide bound in a long
  stretch with no anchor lost the findings' connections, so there it is 100 ms.
- **A chance match of a marker** held the lower bound of 30,000 packets at the start of the file, and the core then looked at all of them in every tick. Markers no longer hold a bound.
- **Without an entry, the run ends went by the clock or the count,** whichever needed fewer events, while the verifier went by the count. Where they differed there were findings. Both go by the count now, which deleted the search.
  What was left is [N1370](bugs/N1370-first-link-accused-without-entry.md).
- **A count alone ends a run at the next run's first packet,** if a copy went round the first capture. Fresh seeds found that block vouched for, once in 1,200 chains. A margin on the clock left honest streams unknown, since the
  manifest's times are from before the holds. Now the later runs' counts must fit too, as far as a packet with no copy. Past 4,096 packets the totals of the two files must agree ([N1371](bugs/N1371-bypassed-copy-without-entry.md)).
- **Family counts alone vouched for a redirected keepalive** (N952), since it passes for another connection's first. No more connections may leave than entered, whichever is which, and that count shows it.
- **A gap for a segment that was tied before its time** ([N461](bugs/N461-resent-after-untied-packet.md)) hid real drops, and the next link was still accused. Such segments now stay outside until they are due.

## Results

Random chains from the scripts in `tests/bugs/captures`, on seeds that were used only to find the faults above. Tagging is random, so each run differs a little.

| | 207f277 | Now |
|---|---|---|
| `random_copies.py`, 1,200 chains: accused; vouched for | 1; 0 | 0; 0 |
| One deed told as over two packets | 7 | 1 |
| Honest packets in clean blocks, of 455,900 | 154,000 | 164,000 |
| `random_lookalikes.py`, 1,200 chains: accused; vouched for | 9; 0 | 0; 0 |
| Its honest chains with an unknown block | 190 | 221 |
| Its deeds on links that are found, and not only unknown | 138 | 109 |
| `random_merged.py`, 200 chains: refused; a harmed packet vouched for as allowed | 47; 23 | 0; 0 |
| `random_holds.py`: honest packets in clean blocks, of 139,500 | 86,700 | 75,400 |
| A million packets at 200,000 a second, with an entry (one run each, on a loaded machine) | 10.5 s, 206 MB | 7.2 s, 241 MB |
| The same through a function | 20.1 s, 264 MB | 17.1 s, 449 MB |

The table is from before the mends of N461 and N1371. After them, 1,200 fresh chains of copies and 1,200 of lookalikes had none accused and none vouched for.

The 13 public captures, verified against themselves in five ways, and the 19 sample cases have the same totals as with 207f277.

## What is left

Ties at a NAT are still guided by the clock, since a right tie keeps a block's timing and so its `clean`. Past a NAT a datagram keeps the name of the one that it was tied to, and the next capture finds it by
the clock of the capture that it left in. Logging its own digest with a tie, as a live witness does, would need no clock.
