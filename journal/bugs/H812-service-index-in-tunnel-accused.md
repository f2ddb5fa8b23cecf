# H812: In capture files, a function that lowers the service index is accused if the Network Service Header is in Geneve or GRE.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

networks.md: "Any function may set the index and the header's TTL." In Geneve or GRE, all 300 packets are modify. Cause: `Dissected::add_tunnel` digests all up to the inner IP header. Fix: call `clear_service_counts` on that copy.

**So far.** The counts are now left out of a tunnel's digest, which mends GRE. Geneve stands: `look_inside` does not enter a UDP tunnel that holds a service header, and must not, since manifests name packets by it. `look_further` needs to.

**Fix.** `look_further` now enters Geneve, VXLAN and VXLAN-GPE if they hold a service header. The path and the context stay covered.

**Cost.** None.

**Test.** `Around.H812_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.
