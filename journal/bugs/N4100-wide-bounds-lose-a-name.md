# N4100: After a change of verifier, a finding can lack its connection.

Status: fixed
Class: OTHER

**Found by.** A developer (a model), in `Translating.TamperingIsFoundExactlyWithOrWithoutTheVerifiersCrashes/2`, once [slices](../slices.md) had moved its timing.

**How it showed.** An injection was told rightly, but as of "other connections". With no crash it had its name.

**Cause.** A packet is named from the runs whose bounds contain its own. An owner that has just begun widens all bounds by its clocks' error, and the saved core keeps those. The packet had 181 ms. The next owner gave its run 102, so no run contained it.

**Rule.** If no run that contains the bounds has the name, those that overlap them are asked. Tags are keyed, so any run that has the tag gives the right name.

**Test.** `Given.N4100_NamesAPacketWhoseBoundsAreWiderThanItsRun`, which fails without the rule.
