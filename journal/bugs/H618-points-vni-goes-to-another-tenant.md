# H618: A tenant's former VNI can be given to another tenant as a point's `vni`, and behind cut-off taps the first tenant reads the second's connections.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md: "A VNI is never given to another tenant".
- **What happens:** with the same cut, acme's chain goes from VNI 100 to 101. Bolt then gets points with `vni 100`. Acme reads all 1,200 of bolt's packets, with their addresses.
- **Cause:** `check_vni` looks only at the chain's own `vni`. `Watchers::check_tunnels` looks only at present settings, and `hold_places` (src/control/places.cc) holds only plain points.
- **Runs:** 3 of 3.
- **Fix:** hold a given-up tunnel like a plain point, until its tap has heard.

**Test.** `tests/finds/operators/points_vni_goes_to_another_tenant.py`, which is expected to fail.
