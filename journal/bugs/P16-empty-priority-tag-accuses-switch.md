# P16: A switch that removed an empty priority tag was accused.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with Open vSwitch.

**Cause.** The envelope hashed every tag. Some cards put one of VLAN 0 and priority 0 on every frame, and Open vSwitch takes it off.

**Rule.** A link may take off such a tag if it is the only one, and may not add it. The tag is not hashed, and raises a number in the envelope's keyed bits by one. A link may lower that number by one.
A forger thus has two envelopes that pass in place of one.

Leaving the tag out of the hash altogether was simpler, but would let a link add it, and some receivers refuse tagged frames. Capture files have no envelopes, so stored manifests are not affected.

**Test.** `Envelopes.P16_*`.
