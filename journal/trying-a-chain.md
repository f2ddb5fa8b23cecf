# Trying a chain: staging, a check and a dry run

In a pilot (not our run), one mistyped MAC gave a tenant 30 incidents in 3 s. They said `modify`, without the field, and `status` said healthy. [The manual](../docs/reference/trying-a-chain.md) has what we built.

## Hiding a trial

| Option | Why not |
|---|---|
| Clear a flag, and give tenants the list from that sequence number on | Totals, hours, flows, incidents, exports and reports would each need that floor. One that was forgotten would show the trial. |
| Remove the chain, and add it again once it has closed | Closing takes seconds, and a gateway that died in between would leave no chain. |
| **Retire it and add its heir in one command** | Chosen. A chain is staged for good or never, so one test of its record hides it. Readers already follow a name to its heir. |

Nobody needs a trial's last verdicts, so it need not close in steps. An inline chain must, since it forwards packets, and so it cannot be staged.

## Finding the mistake

Verdicts cannot name a wrong address, since verifiers see only keyed digests. So the gateway asks the taps. A tap could have opened a packet socket and looked at the interface,
but that sees other frames than the program does, and needs `CAP_NET_RAW`. It reads its own ring instead, which costs an empty loop a record while no check runs.

Directions need the order in which one packet passed two points. Each tap keeps the 128 least keyed hashes of payloads, so all pick the same packets without talking, also across a NAT.
A witness's two sides share a clock. Between servers a hop of 20 us is far below the clocks' error, so there only the TTL decides.

If everything were reported at once, a wrong MAC would also ask for `may_drop` on the function that discards the frames, which is harmful advice. So it goes in three steps: points, links, permissions.

The first live run took half a minute to name a firewall's lack of `reject`, since in a chain's first 33 s its extra packets are no findings. The check now says `too_early`.

A dry run is a command of the log that stops where `apply` can no longer fail. A copy of the rules in the gateway would have lacked the nodes' addresses and the places that chains still hold.
