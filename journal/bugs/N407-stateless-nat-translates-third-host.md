# N407: a stateless NAT is accused if it translates a third host's address in that host's error

Status: fixed

Ended by [lookalikes-as-families.md](../lookalikes-as-families.md). The error cannot be checked, and is of unknown contents. Test: `Errors.ThatCannotBeCheckedForAConnectionsFirstPacket`. What follows is from before that.

**Found by.** A developer (a model), as a limit of the fix of N382.

**How it showed.** In a unit test, a router's error that leaves with another source address gets no tie. Nor does the NAT's own error to a translated
sender's outer address.

**Cause.** No connection shows how the router's address should be translated.

**Fix.** In part. A router's error that leaves with another source address, and with its quote as it was, is in doubt. An error from the connection's own peer still has to have that peer's address.
The NAT's own error may quote, and go to, the sender as that connection is being translated. Allowing any sender for a new connection was undone ([N555](N555-error-to-stranger-reads-clean.md)):
nothing tells that from sending the payload to a stranger.

**Test.** `Errors.AStatelessNatMayTranslateAThirdHostsError` and `AStatelessNatMayAnswerTheSenderThatItHasTranslated`. `Open_N407_ItMayDoSoForAConnectionsFirstPacket` shows what is left.

**Cost.** A function with `nat` that disguises which router sent an error gets doubt, and no finding.
