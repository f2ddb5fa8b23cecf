# Keeping copies in step

The cluster simulator hardly has slow hops or long keepalives. So we wrote `KeepaliveStory`: one keepalive, other traffic or none, one slow
hop, up to two troubles, and in half of the stories one deed. It plays about 200 stories a second on eight cores. One in seven went wrong.

| Of 6,000 stories | `9bb1a7a` | Now |
|---|---|---|
| A finding on untouched traffic | 438 | 74 |
| A deed told twice | 424 | 98 |
| Told as another deed | 12 | 1 |
| Not told | 46 | 75 |
| Its block vouched for | 2 | 1 |

The rules were tuned on the first 1,500 of these, and checked on all, so the figures are not from fresh seeds. The last row's one is K3.

Nearly all had one cause. After a trouble each copy took its neighbour's arrival. That is stable, lists no difference, and shows only when
the stream ends, long after the excuse has lapsed.

| Step | Wrong, of 1,500 |
|---|---|
| An overtaken copy takes no arrival that may be the next run's | 231, as before, though it mended one played test |
| A copy that came before an earlier packet of another kind is given back | 203 |
| What a stream may hide is the most copies that were lately inside, not the last count; it may end with extra ones | 135 |
| A keepalive counts once as an overtaker; a search ends only when the other packets have come | 104 |
| The oldest missing copy is paired first; only other packets show a hop's speed | 91 |
| Packets are known as repeated across runs | 70 |

What failed:

- Bounding the hidden copies by those between two other packets told 14 more deeds in 6,000, and made 91 more stories accuse.
- Never letting a copy overtake its own kind kept a stalled stream's group open for 3 s, and its blocks unknown.
- Remembering repeated packets for 3 s took retries for keepalives, and left honest blocks unknown. It is 0.4 to 0.8 s.

What to try next: remember each hop's delay, also across a new key, and end a stream's excuses once a run is seen to be in step.
