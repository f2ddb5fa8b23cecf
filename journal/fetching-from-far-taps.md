# Fetching from far taps

**The problem.** A link has one pull on its way, which brings every tenant's news and the runs that a lossy chain must fetch. Too few runs put that chain behind ([V1103](bugs/V1103-far-witness-puts-lossy-chain-behind.md)).
Too many hold the others' news, or never come in time ([V1105](bugs/V1105-slow-link-to-witness-stops-all-tenants.md)). The old rule could not tell a long round trip from a narrow link.

| Option | Why not |
|---|---|
| Allow four of the shortest round trips. A tester (a model) tried it, and the list was 0.8 s old for 8. | 24 runs in 200 ms are 30,000 packets/s for one function. It moves the limit. |
| Questions in calls of their own, several at once | They share the connection, so on a narrow link the news waits behind them all the same. It needs a window too, and more sessions. |
| Pace by the time that the tap says it spent | It says nothing of the link, and needs a new format. |
| **One pull, whose window goes by pulls that fetch nothing** | Chosen. Only it was built. |

**The rule** (`verify::FetchWindow`). Fetching may add one round trip and 20 ms to a pull, and 300 ms at most. The window doubles while it adds under half of that, and halves when it adds more. If even three runs are slow, the next pull fetches none, which measures the round trip anew and lets the news through.
A failure leaves one run. A tenant gets 24 runs for each 20 ms of round trip, and a pull has 256.

| On the programs | Before, by the tester | Now |
|---|---|---|
| 30,000 packets/s, 0.3% lost, 20 to 100 ms to the witness | 8 s old | 0.8 s |
| A quiet tenant beside a lossy one, behind 500 kbit/s | 32 s old | 0.9 s |

A point reads at most 128 runs ahead, so 200 ms allow about 300,000 packets/s. `bench overload` was not run with this rule.
