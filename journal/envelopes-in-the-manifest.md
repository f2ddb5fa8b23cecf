# Envelopes in the manifest

## Problem

Without `--entry`, nothing said what TTL, marks and link header a packet was sent with. A first link could change them on one packet, and its block read clean ([K10](bugs/K10-uncovered-fields-in-files.md)).
Honest first links change them too, and must go on reading clean. The manifest may hold nothing from which contents could be checked.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| Put the envelope under the MAC, as live | Nothing is clean behind any router. |
| A sum of each field for each run | Behind a router every sum of TTLs and addresses differs, and an odd packet hides in that. Sums by connection also let two packets trade their marks. |
| More sums, which survive a renaming of the values | A router that chooses by host renames nothing. A connection of one packet always fits. |
| List each odd packet with its tag | 2 to 3 bytes more for each, and a second rule for habits. |
| **List every envelope of a round, sorted by tag** | Chosen. The reader has the packets, so it has the tags and the order. `LinkHabits` then judges the first link like any other. |

Sorting by digest would have tied each envelope to its packet, but then the list would say something of the contents. So a connection whose packets differ in their envelopes, and are reordered, is unknown.

Which frames are a round's? A search of our own, by counts and markers, would disagree with the verifier's among copies, and each disagreement is a packet that is vouched for and not compared. So the verifier hands over the packets that it tries the MAC on.
Only a digest comes back, so where a round's time has too many copies or too few, all those near it must have one envelope.

Habits are of the whole capture. They are counted by a second verification, which runs only once a change is met.

The format is version 5. It also names its digest, so that a later one needs no new version.

## Results

One run each, on a loaded machine, with today's `verify` and no entry. Version 4 is from 207f277's `tag`.

| | Version 4 | Version 5 |
|---|---|---|
| One packet's receiver is changed, among 20 TTLs, copies and reordering: vouched for, of 80 | 80 | 0 |
| The same captures untouched: clean packets, of 48,000 | 46,395 | 46,839 |
| Manifest bytes a packet: the lab's mix; a public DNS server; five other public captures | 1.42; 1.5; 2.3 to 7.2 | 1.43; 3.0; 2.5 to 7.5 |
| `tag`, a million packets at 200,000 a second | 0.6 s, 51 MB | 1.35 s, 76 MB |
| `verify` of them | 2.3 s, 103 MB | 3.6 s, 170 MB |

Tagging is random, which explains the second row. No block of the six long public captures became `not_captured`.
