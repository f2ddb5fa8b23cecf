# N5802: A chain whose function sends packets of its own saves a checkpoint with most verdicts, which doubles its verifier's CPU.

Status: open
Class: OTHER

**Found by.** A tester (a model). It is the price of the fix of [N5801](N5801-policy-sends-counted-twice.md).

In one run each of 20,000 packets/s on 60 chains, with 1% rejected:

| | Without that fix | With it |
|---|---|---|
| The verifier's cores | 0.108 | 0.226 |
| Bytes to the ledger for each packet | 3.7 | 85.8 |

**Not tried.** Place the packet by the order of the logs, as an injection is (`Finding::beside`). Or keep in the mark how many have been told since the checkpoint, and let a replay leave out that many.

**Test.** None, since no test checks speed.
