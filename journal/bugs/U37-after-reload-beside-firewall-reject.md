# U37: After a reload beside a firewall with reject, and two restarts of the verifier, strays said tap_blind for 12 s while most blocks read clean.

Status: open
Class: CAUTIOUS

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

After a reload beside a firewall with `reject`, and two restarts of the verifier, strays said `tap_blind` for 12 s while most blocks read clean. The two answers disagree. Not traced.

**How to see it.** no test

**Test.** None yet.
