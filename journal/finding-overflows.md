# Finding overflows sooner, and remembering them

[N2323](bugs/N2323-release-overflows-short-shaper.md): a spell's end can overflow a queue that the tagger cannot see. [The first rule](harmless-holds.md#queues-out-of-sight) lost 100 to 500 packets before it acted,
did so again after each new key or restart, and found nothing behind a firewall that blocked half of all packets.

## What each step gained

Packets that a policer lost, as the range of five seeds. The taps and the verifier are real, and time is simulated. The chain has 5,000 even packets a second, and the policer passes twice that. Each row below the first changes one thing.

| | Bucket of 8 | Of 4 | Of 1 | Of 2, after a hop that blocks half |
|---|---|---|---|---|
| **As built** | 0 | 14-19 | 82-113 | 20-33, over within 5 s |
| Holds begin at 3 ms | 87-147 | 215-317 | 376-500 | 154-233 |
| One wealth for all hops | 0 | 14-19 | 82-113 | 106-272, and going on at 12 s |
| No head start to speak of: each proof takes 36 bits | 0 | 14-23 | 82-119 | 24-185 |
| Act on 8 bits | 0 | 12-17 | 65-100 | 12-21 |
| Act on 1 bit, which is the first loss | 0 | 12-17 | 65-100 | 11-16 |
| The first three MACs begin at a third of the pace | 0 | 6-12 | 38-59 | 13-38 |

The first rule lost 295 and 472 with buckets of 4 and 1, by its own entry. As built, a chain of 20,000 packets/s lost 165-303 to a bucket of 4, and 1,133-1,770 with long first holds. One of 500 packets/s lost 48-89 to a bucket of 1 either way.

On the real programs (`release_overflows_short_shaper.py --inside`, 10 s), b1382851 lost 188 and 181 of about 32,000 packets. This lost none of 37,366 and none of 36,596.
Two more runs shared their three cores with six busy processes, so that the sender managed a third of its rate, and lost 57 and 147. We had no such run of the old programs, nor one with no holds, and do not know how many of those the holds caused.

## Choices

- **A slow start** gained the most. We had once taken it out, for fear of the first MAC. Seven cases of `bench channel`, with up to 2 ms of jitter, a blocked flood and a full link, had the same share of clean blocks with it as without.
  At its utmost haste a tagger still holds for `max_delay` at once, since the MAC would be lost otherwise.
- **Weak evidence** was our best guess, and wrong. A pull brings several spells at once, and more are sent before the word is back, so even acting on the first loss spares only a seventh. It would need a way to undo false alarms, and each new try loses packets. It was not built.
  What stayed is a head start: a hop's first proof takes 24 bits, and one that follows a proof takes 12. A hop with other losses has odds of at most 12 × 2^-24 of a false alarm by that, each time that a verifier takes the chain, and 12 × 2^-40 for each bet.
- **A slower first MAC** spared a third or more, and was taken out. While a plan is in force an inline tagger may not regroup packets, and `Regrouping.CarriersLeaveTheMessagesLarge` fell from 11.4 packets a message to 8.4.
- **The bet** is now on a cell's symbol, given the losses that follow it. The first rule bet on a spell's first loss and then passed over the rest, which a blocked packet could waste. It also never saw a spell that loses only the packet after it.
- **Connections that otherwise get through** have their own wealth at each hop, since a firewall and the queue before it are one hop.
- **The limit is in the mark,** which is saved with every verdict. The verifier tells it again whenever a tagger's log starts, so a lost pull or a restart loses nothing. The tagger also keeps it over a new key.
  A new key used to be the way to try long holds again. Now that is another `max_delay`, which nobody changes by routine.

## Not done

The halving rounds down to whole cells, so 896 µs becomes 384 and then nothing. A bucket of 2 might have carried MACs at 250 µs. The limit is the chain's, though only one of its taggers' paths may need it, and it outlasts a change of path.
A plan's end may depend on the last symbols, and the bets that it cuts short are dropped. We took that to favour no alarm, and did not prove it.
