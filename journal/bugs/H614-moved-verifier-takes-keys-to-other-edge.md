# H614: A verifier that is moved to another edge server is given its old server's chains' new keys there, and the chains keep those keys.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A verifier that was started on another edge server got its old chains' new keys there.

**Cause.** The move rotated the keys and left the assignments.

**Fix.** The same command first takes each chain from a verifier whose server is no spare and has none of its taps. That covers a tap that moves away from its
verifier too.

**Cost.** Such a chain has no verifier until the controller's next tick.

**Test.** `Commands.H614_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
