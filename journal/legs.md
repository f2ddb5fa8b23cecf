# Both directions, and permissions by selector

A pilot of 207f277 (not our run) needed two chains where answers cross the functions in reverse order. A firewall's reset was then an `inject` in the other chain, whatever it was allowed.
And a proxy that ends TLS needed `may_drop` and `may_send`, after which it altered every DNS answer unseen. [docs/reference/networks.md](../docs/reference/networks.md) is the manual.

## Options for the way back

| Option | Why not |
|---|---|
| Two chains that the gateway shows as one | Two lists, cursors, exports and freshnesses to merge, and witnesses that share state across keys |
| Both directions in each witness's one pair of logs, split by the verifier | One log would feed two of the core's sources. Checkpoints, naming and guessing all take a log for a source. |
| The way back as a further instance at each point | The first point would be the firewall's for one instance and the IPS's for the other, and rules belong to a point. |
| **List the functions twice** | Chosen |

The core sees `tagger, fw, ips, ips', fw', exit`, and each packet has a route through it, as it already had for `select`. The direction is one more mark in the envelope, which leaves 33 keyed bits.
We call each of the four a *leg*. A witness has a pair of logs for each of its legs, and one memory of what is inside the function, so a reset is tied to its packet across the arms.
Taggers and exits of the way back are only more instances. No stored format and no message changed.

## Permissions

`nat`, `normalize` and `reject` are the witness's to judge, so it notes with each packet what is denied for it.

`may_drop` and `may_send` choose among the core's rules in some 30 places. We first meant to turn the core's `Blocked` into a finding where the packet is outside the selector. That is wrong: a blocked
packet is given up after 1.2 s and a dropped one after 3 s, and only the second is proven. Legs serve here too: the function is two side by side, one with the right and one without.

A packet must then leave by the leg that it entered. The witness could follow its ties, but of two lookalikes in different legs it takes either, and the other would be a false `drop`.
So a selector for `drop` or `send` may not use what the function may change.

## The chain file

We had planned a table `back` beside each tap, and a key `permit` for all of a function's permissions. A word in the point, and a selector after the permission, need no new key in the file, the API or the flags,
and combine with lists of instances for free. They also let a firewall drop anything and send only ICMP.

## What one hop for both last links cost

- The core waits until a packet is overtaken on the way to every exit, and no forward packet goes to the other end's. A drop there would have taken 3 s to tell. `Hop::barred` lists those ways.
- If only one of the two links is routed, the hop allows both to lower the TTL. The taps of the other mix the TTL into the keyed bits.
- At an exit of both directions, the core's finding does not say by which link an extra packet came. The simulator found that we named the other link for the likeliest reading only (2 of 300 seeds).

The simulator also found our first rule for routed links on the way back wrong (2 of 15 seeds): it took the flag of the next stage, which may be a mirror, or a function that the packet skips.

## What a proxy costs

Its own packets carry no timing. With 400 DNS queries a second beside 1 Mbit/s through the proxy, two runs on a shared machine read 98.5% and 96.9% clean, and the rest `too_few_carriers`. Twice as many queries gave 98.2% and 99.9%. So its scenario misses the 99% that `make pilot` demands.
We guessed that the tagger should choose no carriers among the packets of a `send` selector. That was wrong. The verdicts that were not clean were strays, which count the proxy's own packets
while no block of the pool is open. Those never pass the tagger, so the scenarios now leave them out of the share. In the first whole `make pilot`, they failed `proxy` (97.7%) and `everything` (98.9%), and 14 passed.
