# The outside check, with enough cores

No run of `tests/live_check` on the counting verifier had been free of violations, and all had been starved ([N1563](bugs/N1563-live-check-violations-untraced.md)).
These runs are ours. Each had five cores of a shared machine at a load of 40 to 100. We traced every violation, mended the check or the product, and judged all records again.

| `--attach`, `--seed` | Violations at first | Now |
|---|---|---|
| mixed 2, with clocks | 174 | 1 misdated block ([N1700](bugs/N1700-fresh-packet-dated-with-backlog.md)) |
| inline 1 | 741 | 2 of N1700 |
| inline 6 | 4 | 1 of N1700, whose first fix was not whole; 3 late |
| vxlan 3 | 4 | 1 late |
| vxlan 5, with clocks | 128 | 104 late and 11 idle reads behind, all in one stall of 2 s, in a run whose own links stalled too |
| plain 4 | 25 | 17 late |
| plain 7 | 17 | 9 late |
| mixed 1, no faults, 30 s | 7 | 1 late; all 45 plants caught |
| plain 8 | 0 | 0 |
| mixed 2, with clocks, again | 6 | 0 |
| vxlan 5, with clocks, again | 3 | 3 late |
| inline 6, again | 148,416 | A witness died while it was paused. See below. |
| inline 6, a third time, 77 s | 11 | 11 late |
| inline 7, 77 s of pauses, changes and verifiers' deaths | 8 | 7 late. One policy count, which is right by the packets' times, so we take it for the check's layout. |
| mixed 12, after the first speed work | 10 | 10 late |
| vxlan 13, the same | 0 | 0 |

The late verdicts are [K88](bugs/K88-stall-puts-quiet-chain-behind.md), and their readers were told. Outside the stall most took 2.0 to 2.3 s, and on paths that hold packets up to 4.2 s.
In plain 4 and 7 every block waited out its MAC: the check's own nftables hook kept the tagger from holding, so that attachment had tested no `clean`. Its tagger now has a `tx` point.

## Where the check was wrong

Each is something that the product does on purpose. A star marks what the manual did not say.

| It took for a violation | Why it is none |
|---|---|
| Blocks of 7 s that fit no packets | They waited for a paused inline tagger, and say so in `waited_us`. A search by date finds them throughout that wait*. |
| A ring's overflow that began with the pause | A waking tap only counts the oldest records of a chain that has run out of room. |
| A policy drop counted 14 s late* | In an unbroken stream a blocked copy looks like a queue. Each count must now have a denied packet of its own, and never an earlier copy's block. |
| A policy drop that was let go | The firewall had held it for 2.3 s. |
| `late_or_injected` on a link, 5.3 s after a restart* | The chain moved within the shadow, and its checkpoint had no room for the packets that could still come. |
| `no_evidence`, `function_silent` with no trouble near | A stray had the block's finding; a stray had a tampered block's doubt. |
| A verdict that waited for a stall of 2.4 s | The stalled packets were of its round. |
| `wrong_block`, `wrong_connection`, `told_twice` | It gave findings to deeds greedily, and a vague one took what an exact one named. |

## Where it was too loose

A deed may be told only as a sequel just where a first trace can exist. A stream hides a deed only from a gap at that hop until its next pause. Only a packet that was
kept past a limit moves a block's date for `shown_unsaved`. Only a stray that names a gap stands for unlogged packets. Each has a plant.

The two missed plants were weak. One added a violation that a busy host had already caused, and the other left out an incident that another overlapped.

## Left as it is

The witness that died logged nothing, and the kernel logged no fault. We suspect a signal from another process of the shared machine, and could not repeat it. The check now records a dead node's exit status.

Overtaking goes by bytes. In the starved record, a function with a standing queue of 2 s was told to have dropped packets that it held within its limit. We infer that late copies of three streams had taken later ones' places.
The generator allows that, and the manual now says it. A core could disregard overtakers of a class that it has lately lost, but not those that a replay has moved up.
