# N2300: An honest router is accused of altering the ICMP errors that a function with a selector sends back.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** networks.md: "On the way back the same links are routed". On a two-way chain an IPS gets only TCP, through a router, and rejects ten packets by ICMP.
All ten errors read `modify ips>fw`, in 3 of 3 runs. With TCP resets there is no finding (1 run). It is a regression: a run from before f04d657a has none either.

**Cause.** The fix of H214 took a packet that a function does not select to have gone past it. A function's own packets have not.

**Fix.** What such a function may have made counts as routed. That leaves N2100.

**Test.** `Answers.N2300_*`. The tester's script passed on the real programs, with and without its trigger (one run each).

**Review of the tests,** by a second model. `Answers.N2300_*` now names the sender where it had a flag, and asserts the same.
