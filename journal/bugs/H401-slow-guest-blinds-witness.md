# H401: A function in a virtual machine that is slow to read a burst makes its witness call itself blind, so honest traffic is unverifiable and forged packets get no finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 4, "A tap's own trouble excuses only what it can explain". witness-guide.md, "Frames that get past a tap": time is blind "If more was delivered than seen for half a second".
- **What happens:** The function is behind tap devices, as a guest is, and needs 2 ms a packet. Traffic comes in bursts of 200. The witness logs every frame (5,614 of 5,614), yet says that frames get
  past it. All 2,800 packets read `tap_blind`, `/healthz` fails, and 14 forged packets get no finding. With `--honest` nothing is forged, and all is `tap_blind` too.
- **Cause:** `Balance::add_rough`, src/kernel/balance.cc. A tap device counts `tx_packets` when the guest reads. So the counter moves while the program sees nothing new, and `queued()` knows only the qdisc, not the device's ring.
- **Runs:** 3 of 3. **207f277:** no, it tells all 14.
- **Fix:** Compare totals on rough counters too. No doubt while the packets delivered are no more than the packets seen.

**Test.** `tests/finds/plane/slow_guest_blinds_witness.py`, which is expected to fail.
