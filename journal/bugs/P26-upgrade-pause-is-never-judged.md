# P26: The changelog says that an upgrade pauses verdicts, but that time is never judged.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), who upgraded five machines 10 s apart under traffic. These figures are its own: 313 and 315 drops of 31 s went untold. With all nodes at once, 2 to 4 s were never covered.

**Cause.** Old verifiers cannot save, new ones cannot read old taps, and a tap's restart loses its log. The records were true, and read `tap_blind`. The manual's word, "pause", was not.

**Fix.** [Upgrading](../../docs/upgrading.md) now says that the time is never checked, and gives the order that keeps it short. Released programs cannot be made to talk to later ones, so the gap itself stays until releases can mix.

**Test.** None, since only words changed.
