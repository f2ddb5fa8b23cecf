# H1302: On the core alone: one packet that two taps did not log excuses 34 forgeries.

Status: open
Class: CLEAN

**Found by.** A model that reviewed 27175e74, and ran the core alone. That is not our own run.

On the core alone: one packet that two taps did not log excuses 34 forgeries.

**Test.** None yet.
