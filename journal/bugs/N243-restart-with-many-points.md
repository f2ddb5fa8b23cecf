# N243: a tap with a few hundred kernel points took seconds to forward its inline chains after a restart

Status: fixed

**Found by.** A tester (a model). `9bb1a7a` has it too.

**How it showed.** An inline chain's packets were discarded for 1.4 s beside 250 kernel chains, 3.7 to 5 s beside 500, and 13.5 s beside 1,000 (the tester's runs).

**Cause.** Chains were set in the order of their ids, and an inline one loses packets until its turn. Each attachment is also news of a change, on which the node asked the kernel about every hook so far.

**Fix.** A restarted tap sets its inline chains first. And it asks only about the hooks on the interfaces that the news names, or about all if it has missed some. The tester's script now gives
0.23 s beside 500 chains and 0.43 s beside 2,000. A tap with an empty disk still sets its chains in the cluster's order.

**Test.** `tests/bugs/verdicts/restart_with_many_points.py` and `WatcherTest.NewsOfOneInterfaceMakesItAskAboutNoOther` failed before.

**Cost.** None.
