# N2300: An honest router is accused of altering the ICMP errors that a function with a selector sends back.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** networks.md: "On the way back the same links are routed". On a two-way chain an IPS gets only TCP, through a router, and rejects ten packets by ICMP.
All ten errors read `modify ips>fw`, in 3 of 3 runs. With TCP resets there is no finding (1 run). It is a regression: a run from before f04d657a has none either.

**Cause.** Only read. `is_routed_for` skips each function whose selector the packet does not fit. A function's own packet need not fit, and still takes that function's link.

**Test.** `tests/finds/networks/selective_functions_error_accuses_router.py`, which is expected to fail.
