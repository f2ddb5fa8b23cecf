# Q20: a chain that is given up before its new owner has compared the clocks is skipped

Status: fixed
Class: CLEAN

It is [V104](V104-new-owner-skips-in-place-of-count.md), which a reviewer (a model) had read in two earlier trials' notes.
