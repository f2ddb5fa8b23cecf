# What a function may let out as a chain begins

With taps in the kernel, traffic flows before the chain is watched. A function with `may_drop` may hold a packet for 30 s, so one that it lets out early on may be older than the chain.
The logs cannot tell that from a forgery.

| Rule | An honest function | A dishonest or misconfigured one |
|---|---|---|
| Excuse extra packets for 3 s | Accused if it was stopped as the chain began, and works off its queue later | Told after 3 s |
| For 33 s | Never accused | A NAT that lacks its permission, the commonest mistake on a first try, reads `late_or_injected` for 33 s, with no `explained_by` |
| For 3 s, and for 3 s from its first exit if it had kept all that came for longer than its limit | Accused only if it passes new packets and holds an old one for over 3 s, or gets no new ones | Told after 3 s, unless it blocks everything at first |

We chose the third. What remains is a stated limit on how long a function may hold a packet from before the chain, and [the manual](../docs/deciding.md#what-counting-cannot-see) has it. These are reasoned, and only the third was run.
