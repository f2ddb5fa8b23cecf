# H1003: One broadcast frame on a quiet kernel chain makes status and chain check blame a tc filter that does not exist.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** After one broadcast frame, `status` and `chain check` blamed a tc filter for 8 s and more.

**Cause.** An obstacle was inferred from the time since a frame had last been found clear, and broadcasts never renewed that. With no obstacle on record, the text made one up.

**Fix.** Only an obstacle that frames have met for half a second is told. A frame that misses the last filter now records one.

**Cost.** None.

**Test.** `HarmTest.H1003_*`.

**Ran.** The tester's script passes.
