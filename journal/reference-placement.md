# The reference placement, on real machines

**The question, written before any machine was borrowed.** In the brief every function of a chain is on another machine, so a verifier pulls about 22 logs over a network, and a MAC crosses it four times.
Every figure so far had at most 3% of its chains placed so. What do coverage and those pulls cost when all are? One machine cannot say: its servers share a clock, a scheduler and warm caches, and their network has no jitter of its own.

Thirty machines are the fewest on which a server's functions seldom share one.
