# N366: a NAT could send a live connection to another host, and the blocks were clean

Status: fixed

**Found by.** A tester (a model), in four ways. The first two were new since the last release.

**How it showed.** 20 of a connection's 40 segments went to a host of the function's choice, with no finding and no doubt.

**Cause.**

1. A SYN that was given a connection's ends, reversed, erased that connection's translation.
2. A first fragment with under 18 bytes of TCP header was held to no translation.
3. Once another packet was given a connection's ends, reversed, the connection's packets passed for the answers to it.
4. A first fragment could leave as it entered, after the rest had gone elsewhere.

**Fix.**

1. A SYN erases only the translation of its own answers.
2. Every first fragment of TCP is held to its connection's translation.
3. If the connection was translated otherwise in the last 2 s, the packet is `unverifiable`. A bare reset is exempt.
4. That fragment reads `modify`.

**Test.** `tests/bugs/verdicts/nat_diverts_live_connection.py`. In the order above: `Translations.ASynThatTakesAConnectionsEndsDoesNotFreeANatToRedirectIt`,
`Pieces.ACutThroughTheTcpHeaderHidesNoOtherTranslation`, `Translations.ALiveConnectionDoesNotPassForTheAnswersToAnother` and
`Pieces.AFirstFragmentCannotStayAsItIsOnceTheRestWentElsewhere`.

**Cost.** A NAT that gives a UDP port to another host within 2 s of its last answer has one packet `unverifiable`.
