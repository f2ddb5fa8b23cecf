# H411: Renaming the tagger's interface lets later packets overtake the ones that it holds.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** In 326 renames, 26 packets were overtaken.

**Cause.** The program was detached while frames were held, so later ones no longer followed them.

**Fix.** Every detachment first withdraws the hook's clearance, and waits until its chains hold nothing.

**Cost.** The process waits for up to one `max_delay`.

**Test.** `HarmTest.H411_*`.

**Ran.** The tester's script: 0 of 120,000, over 308 renames.
