# N2340: A VNI that cut-off taps still watch goes to another tenant at another interface, and the first tenant reads its connections.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs.

**How it showed.** chains.md says that no other tenant gets a point's former VNI "on any tap of that server, until its tap has heard so". Behind cut-off taps, acme's chain left VNI 100,
with exit 1. bolt then got VNI 100 on the same taps, at the other ends of the same links, with exit 0. acme's token read all 1,201 of bolt's packets in its verdicts, with their addresses.
It showed in 2 of 2 runs on aeb6e0c4, and 1 of 1 before the fix of H618. The control passed once.

**Cause.** `Holds::check_free` compares a tunnel only with those of the same interface and direction. `check_vni` passes over a point's own `vni`, though the cluster knows whose VNI 100 is.

**Fix.** A tunnel that is given up is held by its port and VNI, on every interface of its tap's server.

**Cost.** Another tenant waits for that VNI there, even on a network that is apart.

**Test.** `InEffect.N2340_*`. The tester's script passed, with and without its trigger.
