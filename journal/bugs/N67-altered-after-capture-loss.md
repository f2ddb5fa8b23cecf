# N67: in files, a firewall alters a packet and its block is clean, if a pcapng counts one lost frame elsewhere

Status: fixed

**Found by.** A tester (a model), on the released program.

**How it showed.** With `--may-drop`, the original was a policy drop and the altered form an excused stray.

**Cause.** The loss count at the function's input lets the verifier take any extra packet for one that the capture
missed. Nothing tied that to the drop.

**Fix.** If the input's capture lacks packets, one that leaves and that no earlier point saw makes the policy drops of
the 3 s before it `tap_overflow` (`FunctionWatch`). From reading, the live verifier has the same rule in
`Proof::of_lost`. This entry does not cover it.

**Test.** `Accounting.ALossAtAFunctionsInputVouchesForNoAlteredPacket` passed before the fix too, so the tester's
script is kept: `tests/bugs/captures/altered_after_capture_loss.py`. It fails on release 9bb1a7a.

**Cost.** With such a capture, a function that both drops and sends loses blocks near its own packets.
