# N961: a container's own shaper can hide its frames from an `rx` point

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function in a container shaped what it sent on an `ifb` device, fed by a `fwd` rule of nftables. All 2,500 datagrams passed it and arrived, and all were told as `reroute`.
Fed by a tc filter, the shaper did no harm until the filter was removed. The 92 frames that it then held read `reroute`.

**Cause.** That of [N963](N963-link-injects-past-a-point.md) at `rx`: a frame that leaves `ifb` and meets no tc action skips every filter at the other end of the veth pair. The witness never learns that it missed one.

**Fix.** [The audit](../auditing-points.md) makes that time `tap_blind`, so the function is not accused. No hook sees such a frame, so the evidence cannot show more.

**Test.** `tests/bugs/kernel/functions_shaper_hides_frames.py --nft`, which is skipped on a kernel that clears the flag, and `AuditTest.AFrameThatLeftAnIfbDeviceIsLoggedOrNoticed`.
