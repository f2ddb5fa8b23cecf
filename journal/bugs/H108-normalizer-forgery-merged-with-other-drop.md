# H108: At a function with normalize, a lost packet and a forged one between other hosts read as one modification, and the forged connection is never named.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** The function loses a DNS query, and 100 ms later forges a TCP SYN between two other hosts. One `modify` is told, and no finding names the forged connection.

**Cause.** The core paired a missing and an extra packet of any connections at every hop that rewrites, though only a NAT changes addresses.

**Fix.** Without `nat` they pair only within a connection. A blocked packet of another connection is still doubted, since the extra one may be its altered fragment.

**Cost.** A later fragment has no ports. One that is altered past the witness's recognition reads as a drop and an injection, with `modify` under `or`.

**Test.** `Excuses.H108_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
