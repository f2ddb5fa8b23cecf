# Noticing a function that fails open

In a pilot of 207f277 (not our run), a killed IPS let ten attacks through, and 95% read clean. That was true: every packet had crossed every function unharmed.
So we gave a chain `forbid`, and a packet that fitted it at an exit was a finding of the kind `leak`.

**This is not in the product.** It was built in a commit that CI refused, and the round that followed allowed no features. The entry keeps the design.

## How the verifier learns of it

Only the last option was built. The others were dropped on reading the code.

| Option | Why not |
|---|---|
| A mark in the envelope, as for legs | It takes one of the 33 keyed bits that are left, and every tap must match every packet. |
| A lapse of the exit's | It has no connection, and lapses are merged under load. |
| A list in the exit's run, told when the core takes that run | The core waits for the slowest tap, and a function may fail open because its server died. Its cursor is also lost when a silent exit outlasts a move, so the next owner would tell a leak again. |
| **That list, with a cursor of its own** | Chosen. The checkpoint has, for each log with leaks, the first run that is in no stray. |

A leak is a stray, and its block keeps its verdict. To put it into the block would make it wait for the block's MAC, and a function's own packet has no block.
It is a kind of finding and no new type of incident, so a pager that asks for `tampering` gets it with no change, as do the hourly counts and the alert rules.

## Wrong guesses

- We meant to swap `src` and `dst` on the way back, as other selectors do. Then `tcp dst port 23` fits the reset by which the firewall refuses telnet.
- A fragment has no ports, so with `["udp", "not udp port 53"]` a large DNS answer would have been a leak.
- We expected leaks to be told for as long as a witness is dead. After 10 s the verifier sets the chain aside, and they wait in the exit's log.
