# N8099: A switched link can drop a server's answers to half of its one-time clients, and that is only `minor`

Status: open
Class: WRONG

**Found by.** An outside tester (a model), as the price of [N8090](N8090-stopped-guest-loses-label.md)'s fix. It is what is left of Q32.

**Cause.** Each such client gets nothing from that server, just as a guest that has stopped. The verifier does not know which addresses are guests'.

**Plan,** which is untried. Let only the addresses of the chain's ports stop.

**Test.** `Refusals.Open_N8099_*`.
