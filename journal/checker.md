# Checking the sharper promises

## The problem

0.2.0 passed every check that it had, and a link with no key could still hide its work. The checks had been fitted to
the verifier. The audit let a drop's finding go to a twin 5 ms away, let any unknown block excuse anything near it, gave
open-ended records 2 s of slack, and only counted a wrong kind or hop. No default run repeated a packet, changed an
envelope or provoked a lapse.

The checks here were written from the promises and the verifier's stated rules, without reading its deciding code.

## Small histories

`tests/verify` plays a few packets through `ChainVerifier` alone, on runs that it builds itself. There are seven scripts
of three or four packets, twelve layouts of functions, three ways to cut runs, and 30 things that can befall a packet at
each hop or point. That makes 112,000 histories of at most one event, and about 6.8 million pairs. One takes 30 to 100 us.

    build/verify_tests                      # every single event; 1 pair in 200; 9,000 triples
    CW_HISTORIES=200 build/verify_tests     # every pair
    CW_HISTORY=0.3.0.45.384 build/verify_tests --gtest_filter='OneHistory*'

| A reference could | For | Against |
|---|---|---|
| Work out the one right verdict | Simple to compare | It is a second verifier. It would copy the first one's free choices, such as which candidate tells a finding. |
| Group histories by their evidence, and demand what holds for a whole group | Needs no rules | The space must hold every history that leaves that evidence, and times make it endless. |
| Know the truth, and say what is allowed and what is required (built) | Short, and leaves free what is free | Each tolerance is stated by hand, and may be too wide. |

The reference breaks each event into packets missing or extra at a hop. A finding must be a true statement about
differences that no other finding uses, and what no budget covers must be told. A block must be vouched for unless a rule
gives a cause, so a verifier that calls everything unknown fails too.

It was calibrated on 0.2.0 first, where the objections that were read were that release's faults. The one exception
was a stray of no packets, which says that a tampered block had an excused loss too. On the first rewrite of the
verifier it found 465 failing single events of four kinds. Pairs showed the worst fault: any lapse with a packet to
spare hid a changed envelope altogether.

Limits: one trouble of a tap in a history; no block spans two rounds; where a missing and an extra copy may cancel,
nothing is required of either; and a second harm to a packet may be told, but need not be.

## The audit

Each packet of a finding needs an act of its own, found by bipartite matching. Two first guesses were wrong, and both
called right verdicts wrong where tampering is dense:

- Matching against the `or` list at once gave "modify or drop" to the drop, when it stood for a drop and an injection.
  Stated pairs now come first, then halves of acts that together look like one, then the list.
- Matching at full reach let an injection take the finding of a neighbour 2 s away. The reach now widens in steps.

A rerouted packet that takes over 400 ms to reappear may be told as dropped too, since it was held past the limit.

The simulated path knows each lapse's spare packets. It does not know exactly when a verifier was blind, since a replay
may reach back any distance. So a plea of blindness is accepted until 3.6 s after the last restart or new log.

Passive taps are modelled in the path, which forwards each packet itself and gives the tap a copy, one time in twenty up
to 0.5 ms late.

## The live checker

The live checker has since been rebuilt around one matching: see [true-fates.md](true-fates.md).

It knows blocks only by their times, so a finding that its own block does not explain waits 30 s for a packet that its
own block did not report. Pairing at once would let one block take a packet that a later verdict names.

Copies are numbered in the Ethernet source address, so that the station can follow each. The cost is that their
envelopes differ, which real copies' do not.

In 64 s of `faults --overlap`, the kernel counted 8,430 wrong checksums, and each tap about ten failed sends a second.

## What the audit found in the verifier

Of 1,500 seeds of `simulate`, 74 failed once the rig's own fault was mended. Each was traced by printing every packet's
sightings beside the verifier's missing and extra records.

| Seen | Cause | Change |
|---|---|---|
| An altered copy told as a drop and an injection (the commonest: 74 seeds fell to 39) | The missing copy took the next copy's arrival, and that one the next's, so the loss surfaced too far away to pair | A strange packet of the same connection, in its place, keeps it from later arrivals |
| A dropped copy's pool block was clean | The first run after a promotion was searched for copies before the promotion had begun their group | The promotion comes first |
| An honest packet told as dropped | A failed send's budget went to a packet logged up to 3 s before it | It covers only its own time, and a stall's |
| A dropped copy never told | Any tap's lapse within 4 s, or any new owner, waived a stream's balance | Only the hop's own lapses do, and only an owner that had time to tell it |
| A finding named another connection | A passive witness logged a packet leaving before entering, and likened it to another connection's | Only an allowed change renames |

Wrong guesses:

- The worst-looking case, a clean block whose copy the exit had lost, was the rig's. A tap discarded a copy before it
  knew the chain, and the rig gave each later copy the identity of the one before.
- Matching copies by promptness alone would stop every such roll. It was not built: on an honest path a step in delay
  would then leave copies missing at its start and extra at its end. So a rerouted copy, which leaves nothing in its
  place, can still roll.
- Narrowing a failed send to the logged time called packets dropped that a paused witness sent late.
- Counting only what is left of a lapse's budget for a stream accused honest paths. Each packet takes the budget that
  ends first, so in a long row of small lapses those that are ruled on last find theirs spent.

The audit gave way in three places. A stray may be of unknown contents beside a harmed group of copies, as their blocks
may. An injection that no tap logged need not be counted, if a lapse allows for it and is told. A range may pass over a
clean block, though not begin or end in one.

After these changes, 37 of 2,000 fresh seeds (from 100,001) still failed, and 5 of the 17 scenarios of `bench detect`.
The seeds that had been traced failed less often, 7 of the first 600, so only fresh ones give the rate.
