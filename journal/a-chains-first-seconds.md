# What a function may let out as a chain begins

With taps in the kernel, traffic flows before the chain is watched. A function with `may_drop` may hold a packet for 30 s, so one that it lets out early on may be older than the chain.
The logs cannot tell that from a forgery.

| Rule | An honest function | A dishonest or misconfigured one |
|---|---|---|
| Excuse extra packets for 3 s | Accused if it was stopped as the chain began, and works off its queue later | Told after 3 s |
| For 33 s | Never accused | A NAT that lacks its permission, the commonest mistake on a first try, reads `late_or_injected` for 33 s, with no `explained_by` |
| For 3 s, and for 3 s from its first exit if it had kept all that came for longer than its limit | Accused only if it passes new packets and holds an old one for over 3 s, or gets no new ones | Told after 3 s, unless it blocks everything at first |

We first chose the third, and called the rest a limit. A reviewer (a model) refused that: an honest history fits, so the answer must not accuse. `Firewall.F58_*` fails under the third rule.

So the second holds, and a chain's start is one more gap after which a function's blocked packets are unknown. Both special cases are deleted, and the generator now lets old packets return.
The doubt is only for a function with `may_drop` whose witness is in the kernel. An inline witness passes nothing on before it knows the chain.

We also thought of proving a function empty by its device's counters. A device can be younger than its function's queue, so they prove nothing.

It costs honest traffic no coverage. For those 33 s the verifier recalls every packet that passes the function, up to its cap, since the one that left may have been an old twin.

Tests that look for a false accusation in a chain's first seconds would now pass whatever the witness did, so they count `late_or_injected` as one. The two that need `inject` wait 30 s longer.
