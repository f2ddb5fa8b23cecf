# N2322: Behind a tc filter that matches nothing, a guest that pauses blinds its witness, and its forgeries get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs, trying the first fixes of H401 and H402. The figures of how it showed are its own.

**How it showed.** A guest that paused for 0.8 s behind an idle filter had none of 120 forgeries told. No release had this.

**Cause.** H401's fix gave a ring no room once anything was ahead of the tap, so waiting frames were written off.

**Fix.** There a ring keeps as many frames as the missing bytes can be. A merged frame that passed whole leaves no bytes missing, and one that the device dropped counts as delivered.

**Cost.** None.

**Test.** `GuestAuditTest.N2322_*`.

**Ran.** The tester's script: all 120 were told, and health was ok.
