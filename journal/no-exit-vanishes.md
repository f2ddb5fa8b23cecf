# No exit vanishes

**The problem.** Testers (models) found a dozen ways in which a firewall's replays read clean, or its forgeries got no finding (H102, H109, H111, H113 to H115, H220, H311, H803, H905).
A reviewer (a model) traced them to one list. `Counter::recall_` held all that a hop *may* still hold, which is the right bound for accusing. It was also used for what the hop *owes*, which is the bound for staying silent.

**The rule.** Every exit is paid for by one logged entry, or is put out. `Counter::leave` asserts it. What is recalled can excuse a stranger, but never hides one.

| Option for the debts | Why not, or why |
|---|---|
| Stop recalling passed packets | An old twin may come out while the new one is held. With the doubt cut to 3 s, 38 of 10,000 histories had more findings than deeds (the reviewer's run). |
| A count of debts on each recalled name, as the reviewer tried | A stream renews the name, so the debt never ends (H1301). |
| A list of its own, with each entry's own time | Chosen. An entry either pays for an exit or becomes a debt, once. It doubles the memory of a blocked name. |

| Option for names that do not fit | Why not, or why |
|---|---|
| A time in which anything is excused | That was the bug. |
| Drop the passed names if no stranger came out while the function had forgotten | An honest history still fits, so it could accuse falsely. |
| A filter inside the checkpoint's 32 KiB | It fails above some 1,000 names a second (the reviewer's figure). |
| Sorted fingerprints | Slightly smaller, but each checkpoint would sort them. Not built. |
| Exact names in memory, and filters only in checkpoints | They could be renamed for a new key, but a chain of 300,000 packets a second would need 80 MB as it starts. Not built. |
| Bloom filters of 24 bits a name, with 256 KiB of their own in a checkpoint | Chosen. They can be halved when room is short. The odds in the manual are worked out, not measured. |

**The checkers came first.** `Histories` now fails if more of a family were logged leaving a hop than entering it, and nothing shows that. On the old core 50 of 30,000 histories failed so.
It also demands a finding for each logged forgery that no gap at its own hop can explain, where before any trouble anywhere let it pass. The old core failed one more.

**Wrong guesses.**

- We took "the link above has named all that entered unlogged" to hold for any hop that may drop. The oracle's single hop has no link above, and it found three false accusations in 20,000 logs.
- Our first test of H1301 had no other traffic. No copy was then ever overdue, the counts balanced, and silence was right.
