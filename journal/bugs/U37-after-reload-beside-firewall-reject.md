# U37: After a reload beside a firewall with reject, and two restarts of the verifier, strays said tap_blind for 12 s while most blocks read clean.

Status: open
Class: CAUTIOUS

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

After a reload beside a firewall with `reject`, and two restarts of the verifier, strays said `tap_blind` for 12 s while most blocks read clean. The two answers disagree. Not traced.

**Cause.** By reading. The last owner may have told readers that the chain was complete up to any time before the new owner's claim, and no record may then appear that ends before such a time (promise 6).
The ledger does not keep that time, so `Strays` and `LostTime::write` stretch each record of a new owner to its claim. The blocks are judged by the logs, and are rightly clean.
Two restarts stretch it twice only if the second owner meets the lost log again, which we did not reproduce.

**Fix.** None. The ledger would have to save how far it has called each chain complete, which is a write for every idle chain.

**Test.** `ALostLog.Open_U37_*`.
