# F94: connections that began during a verifier's skip lost their names for life, so searches missed them

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** Their verdicts had no addresses, `/flows` left them out, and `/connection` called them pooled.

**Cause.** Only block 0 named a flow's connection, in the manifest and in the ledger, and block 0 was among those skipped.

**Fix.** The tagger names the connection in every block. The verifier's sink sends it with the first verdict of a flow that it saves under a
claim, and the ledger indexes a flow by whichever verdict first names it. Naming only every eighth block would cost less, but leaves short
flows nameless. Having the judge decide by the time since a gap would have made a replay's verdicts differ from the first pass's.

**Test.** `Sink.AFlowWhoseFirstBlocksWereLostIsFoundByItsConnection`; the tagger's test rig now requires a name on every block. The tester's
script passes: none of 2,977 verdicts was nameless.

**Cost.** 14 more bytes of manifest for each later block of a connection's own flow, or 38 for IPv6: about 0.2 bytes a packet for a call.
After a chain moves, each live flow is named to the ledger once more. `verify` on captures now prints the connection on every block, as the
API does. Verdicts that were saved without a name stay so.
