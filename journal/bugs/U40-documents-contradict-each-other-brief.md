# U40: The manual said less than the requirements promise, or contradicted itself, in some places.

Status: fixed
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

The documents contradict each other or the requirements in 35 places.

**Where each stands.** A developer (a model) searched the rearranged manual for these places, and a second model then read most of it against the requirements. The numbers are those of the list of promises.

| Places | State |
|---|---|
| D5, D22, D31, D40 | Settled in `docs/known-issues.md`. It keeps proven limits apart from chosen ones, and K3 and N975 say what is true today. |
| D13, D16, D26, D33, D41, D42, D46 | Settled. Each page now gives the exception that the other had. |
| D28, D29, D30, D39, D44, D45, D47 | Settled by the rearrangement. One side is gone, or the lost rule is back. |
| D23, D43 | No contradiction. An interface is no longer called an instance, and "most have heard" is the opposite of "half or more have not". |
| D24 | The page on networks now says that an instance with no port counts as missing. Promise 4 sets no bound for a tap that is dead. |
| D12, D36 | The manual is true, and the requirements lack its case. A pcap cannot mix link types, and pf clears "don't fragment". |
| D2, D4, D9, D20, D21, D25, D27, D32, D34, D35, D37 | The product falls short, and the manual gave that as a rule. Each page now states the promise, and names the bug that breaks it. Those have entries of their own. |
| D38 | The quiet server now has a measured cost, from three runs on a loaded machine. |

The second reading found five more, which are mended:

- The page on networks still let a witness's count be spent in each leg, which U8's fix had ended.
- The page on operations said that gateways push for 30 s without group 0. Their lease is 1.4 s.
- The page on placement called every verifier with no taps a spare, which N2840's fix had ended.
- The page on deploying let any function change Ethernet headers, though VLAN tags need `retag`.
- The page on security listed all that happens in an overload or a change of settings as not detected.

**The last part.** `bench cluster --against-untapped` makes the check against the whole machine's CPU, but needs a machine that runs nothing else. The manual now has two such runs for each of the three reference servers. On a typical one the whole machine uses about a quarter more than the processes and programs account for.

**Test.** None. Only reading shows it.
