# Rehearsing the fleet on many machines

**The questions, written before any machine was borrowed.** One machine of 32 cores holds about 60 real servers, so it cannot answer these.

1. Do the borrowed machines allow taps in the kernel, what does a server cost on them, and what `max_delay` does their network need? Six machines answer that.
2. Do 750 real servers, 5,000 chains and 3 million packets/s keep 99% timely coverage, with no wrong or lost verdict through the loss of a verifier, a ledger leader, a machine and a zone?
