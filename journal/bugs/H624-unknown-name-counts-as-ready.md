# H624: A chain whose egress is a name that does not resolve passes `--wait` and leaves `status` healthy, while its exit loses every packet.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** An egress that did not resolve passed `--wait`, and all looked healthy while the exit lost every packet.

**Cause.** A tap confirmed a chain once the look-up had ended, even in failure.

**Fix.** A tap reports the chains that have a name which it has never found. It is not ready for those, its `/healthz` gives the name, and `status` is degraded.
Its other chains are not held up.

**Cost.** None.

**Test.** `NextHopsTest.H624_*` and `InEffect.H624_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.

**Left.** `--wait` still passes a chain in the kernel whose interfaces do not exist: [N2341](N2341-unwatched-chain-counts-as-ready.md).
