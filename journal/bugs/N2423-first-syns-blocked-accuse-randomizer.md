# N2423: An honest firewall that randomizes sequence numbers is accused if it blocks a capture's first SYNs.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** Promise 4: "Tampered is proven". A function with `may_drop` and `normalize` blocks two SYNs, 1.4 s and 0.7 s before six connections whose numbers and IP ids it changes. `verify` told `modify` in 4 of 4 runs, and nothing without those SYNs (1 run).
It is of H826's kind, and a regression of 1ff360d4: the earlier build had no finding (3 of 3).

**Cause.** Only read. Until there is a clock, `tie_in_reach` takes the first frame to be of the first packet that came, which is a blocked SYN. Its own is over 400 ms later. `time_by_numbers` finds no kept number or id, and `enter_those_of` believes a bare segment only if it is the next to enter, which is the second blocked SYN.

**What we did.** For a capture's first 16 ties, before the clock is borne out, a bare segment is believed wherever it is found.

**Test.** `Blame.N2423_*` has replaced the tester's script.
