# Counting through changes of settings

[The count](counting-by-names.md) read only the logs of the last settings ([N5700](bugs/N5700-count-just-after-new-key.md)), and missed some harm by functions ([N5701](bugs/N5701-count-misses-two-harms.md)).
A developer (a model) wrote what follows. All runs were simulated.

## A new key

| Option | Outcome |
|---|---|
| Ask for tallies by the former key alone | Reasoned. It only moves the seam to the end of the 40 s. |
| A map from former names to new ones, as the core has | Reasoned. It takes 32 bytes for each packet of 36 s, and a counted chain has millions a second. |
| Rename an entry when a packet with both names passes | Reasoned. An entry's envelope is keyed too, and a routed header cannot be converted. |
| **Both names in the tally. A link enters by the latest key that all its taps have, and an exit tries both.** | Built. It takes 8 more bytes a packet for 40 s, and a second look-up for 3.5 s. |

Three things were not obvious.

- An entry by the new name must take its date from a twin by the former one. Otherwise a stream of copies carries a lapse's debt over the change, and an honest link is accused.
- A second key within 33 s keeps the former one, so the key between them is of no use to a link. But a NAT's ties name a packet by just that key, and only an IP packet has ties.
- A function's instances change at different times, so each now has its own names.

## The start of a count

It excuses all that may have entered before its logs, for 3.5 s. A new log began that time anew, though no packet was missing. Now a tap tells a count when its last packet before that run came, even in the log before, and a tagger's run-up may begin in an earlier log.

## Permissions, paths and instances

A function's table has the permissions that all the settings give. Any other excuses deeds by its dates, which are the core's (`Grants`).
The old path's end, a removal, and an instance that is silent or has left are gaps from their own time on. Before, each meant that nothing was counted.

## Harm

| Option for steep falls | Outcome |
|---|---|
| A filter of the names that fell steeply, for the exit to look up | Reasoned. A firewall that sets every TTL to 64 fills it, and a mistake accuses an honest function. |
| Trace each dead packet back | Reasoned. Junk with a low TTL would fill the table that it needs. |
| **Follow a packet only if it fell to where later hops can finish it: 15, after the first of three functions** | Built. Ordinary traffic costs one comparison for each change of envelope. |

The first tests passed, but not with a firewall that translates. Such a function may let go packets from before the logs, so a count excuses whatever its witness does not list as new.
Listing frail exits as new was unsound, since a core would then accuse an old packet that left with a low TTL. So the witness keeps a second filter, of what entered frail, and lists the exits that this cannot explain.
