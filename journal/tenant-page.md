# The page, incidents, and sharing a gateway

## The problem

The page of 0.2.0 was driven in Chromium against a local cluster with 300 chains. It said false things:

| Step | It said |
|---|---|
| Drop 1% on one chain, and alter packets on another | "Tampered with in the last hour" named only the second |
| Search a busy connection; list incidents | A cut list, with no word of the rest |
| Search an address that was never sent | "It had no flow of its own", over the pool's blocks |
| Pause the gateway and open a chain | "No verdicts yet" |
| Leave a chain idle for three minutes | "51.7% of recent packets covered" |
| Remove the open chain and pause the verifiers | "Current" |
| Sign in as another tenant | The first one's addresses, still in the form |

Killing the tagger raised 305 incidents and killing the exit 296, though seven chains had traffic. Each now raises seven.

Most had one cause: an empty or cut list was drawn like a whole one. So now each list is in one of four states (waiting,
failed, behind or cut, whole), and only a whole one may say "none". Each view is a fresh copy of a template with its own
abort signal, so nothing outlives a sign-out. A view is of one chain id, not of a name.

## Ranking 300 chains over any period

| Option | Cost | Why not |
|---|---|---|
| Read the period's incidents | Ordinary loss alone makes about 540 a day on a chain of 625 packets/s: a million rows for 300 chains and a week (calculated) | The old page cut this at 100, and one noisy chain hid the rest |
| A row of running totals for each chain and minute | 58 million rows a day for the fleet (calculated); exact counts with one seek | Keyed by the tagger's clock, which may step. A step back overwrites rows, and hides findings. |
| **In each head, when each sort of incident last ended** | Seven numbers; no row is read | It ranks only periods that end now, and gives no counts |

The last was built; the others were only reasoned about. Counts come from one chain's incidents once it is opened, each
type read apart. The times only rise, and each incident row keeps the highest so far. That lets a backward read stop at
`since` without assuming that the clock never stepped.

## What an incident is

- **One kind each.** A pool that loses packets in every block is one endless incident, and a bypass used to join it.
- **Restarts.** An idle chain's closing record runs from its last packet to the restart. So does that of a busy chain whose
  tagger was dead for an hour. The record alone cannot tell them apart, which was the first guess. So the incident is
  withheld, and told if packets follow within 30 s. Missed: a chain whose traffic ended during an outage of over 30 s. It
  still has the verdict.
- **Blackouts** are found in the ledger, which sees all of a chain's blocks in order. 2 s and 20 packets keep a few blocked
  probes on a quiet chain from raising one.
- New rules give new positions, and replicas apply stored appends again after an upgrade. So the rules go by the version of
  the append's page. Otherwise replicas that stopped at different entries would differ for good.

## One tenant's share

`limit` was applied to each group, and not at all to changes of settings, so `limit=10` built 20,000 objects. The feed now
merges its sources up to the limit, and filters in the ledger. Work is charged by estimate, since the simulator runs this code
and must not read a real clock.

A fixed cap on each tenant's connections must pass its 5,000 streams, so two tenants could still fill a gateway. Taking from
whoever holds most needs no such number. Unread answers are refused when they are ready, not when they are asked for: hundreds
can be asked for before the first is ready.

One run of each, on a shared machine with a load of 90 on 32 cores. The figures for 0.2.0 were reported with the faults, and
were not measured again.

| One tenant | 0.2.0 | Now |
|---|---|---|
| Polls the incidents of 20,000 chains from 16 threads | A neighbour's reads take 8 s | Its slowest took 1.0 s, and its slowest verdict 0.6 s |
| Leaves 600 full pages unread | 2.3 GB | 109 MB |
| Leaks 10,000 connections | A neighbour gets 503 | It gets 200 |
