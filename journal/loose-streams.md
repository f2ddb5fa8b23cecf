# Streams that are loose after blindness

Nothing says how many copies of a stream a hop held when a tap stopped being blind. The excuses for that lived in the stream's group, which
fails twice. Copies that are out of step need not seem to overlap, so they had no group and were accused. And a group never learned that it
was in step again, so it excused deeds for ever.

1. A copy that may have arrived unseen takes no later one's arrival. So a hop can be wrong in one direction only: it seems too quick.
2. `LooseStreams` follows each packet that is repeated since the blindness, group or not. Such a stream may end with copies to spare.
3. For 3 s its runs are read in full. One that comes out in order, with some other packet and nothing owed, ends the stream's excuse.

| Of 6,000 keepalive stories | Accused | Not told | Told twice |
|---|---|---|---|
| Before | 74 | 75 | 96 |
| Rules 2 and 3 | 37 | 51 | 74 |
| And rule 1 | 46 | 35 | 76 |
| And rule 2 only for streams as old as the blindness; no copy overtakes its own kind just after it | 44 | 36 | 76 |

The rules were tuned on these stories. Rule 1 accuses more dense streams, and we kept it because it also ends the honest keepalives that read
`identical_copies` for good after a new key.

## What failed

Each was tried on the first 3,000 stories, of which 129 went wrong.

| Tried | Wrong |
|---|---|
| A copy is due whenever the one before it came in its place | 131, or 139 across runs |
| A hop that has a copy left over owes none | 130 |
| An arrival that no run can take settles a debt | 129 |
| Nothing is owed across blindness | 133 |
| Every run is read in full, as a bound on what order can give | 117 |

- Ending the excuse while a copy was still owed accused 11 more, since a shortfall can roll through runs that look right.
- Excusing any packet that was repeated within 3 s of a replay's start hid 8 replays in 8,000 simulated seeds. A stream must now have run since then.
- We did not remember each hop's delay. A new key makes a new verifier, and an honest hop may change its delay.

## Reading mixed runs in full

| Of 6,000 further stories | Accused | Not told | Told twice | As another deed | Vouched for |
|---|---|---|---|---|---|
| Before | 38 | 36 | 97 | 4 | 3 |
| Exact order after blindness, and a new look after the tagger's restart ([K31](bugs/K31-deed-in-a-stream-untold.md)) | 37 | 29 | 101 | 3 | 3 |
| And runs with copies among other packets are read in full ([N470](bugs/N470-sums-add-up-out-of-step.md)) | 28 | 30 | 76 | 2 | 2 |
| The same without the exact order | 33 | 37 | 80 | 2 | 2 |
| All, and N470's two smaller fixes | 26 | 29 | 71 | 2 | 2 |

K31's rules were made on the first 6,000 stories. N470's was chosen on the failures of both sets, so its rows are not from fresh seeds. Each change also makes
a few stories wrong that were right. The two that are still vouched for are [K3](bugs/K3-blocked-packet-turns-up-late.md)'s.
