# U26: After a restore a stolen tap can block 10,000 unused VNIs, since its report is believed.

Status: open
Class: SECURITY

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

After a restore a stolen tap can block 10,000 unused VNIs, since its report is believed. Promise 10 gives it no power over the cluster.

**How to see it.** no test

**Test.** None yet.
