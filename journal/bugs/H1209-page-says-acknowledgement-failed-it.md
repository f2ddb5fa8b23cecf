# H1209: The page says that an acknowledgement failed, and it is then saved.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Pause the gateway, acknowledge, wait 6 s, and resume
- **Expected.** The outcome is called unknown, and then shown
- **Seen.** "Cannot acknowledge it", though it is saved
- **Cause.** A timeout is taken for a refusal

**Test.** None yet.
