# H210: A packet led into a function that must not get it is told as a reroute with no place: "sent around" nothing.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** promises.md, a deed's "true kind and hop"; verdicts.md on `where`.
- **Seen:** UDP that is led into a TCP-only IPS, and discarded there, is `reroute` with `"where": ""`. The incident says "10 packets sent around  (several connections)". A second one says that they were injected.
- **Cause:** `Layout::where` (verify/layout.h) lists the functions between two hops, and here the second hop lies before the first.
- **Fix:** name the function that the packet wrongly reached.

**Test.** `tests/finds/networks/unselected_packet_names_no_place.py`, which is expected to fail.
