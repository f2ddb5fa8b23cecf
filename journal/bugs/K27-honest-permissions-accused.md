# K27: a forgetful NAT, SCTP's ports and new cuts of packets with options read as tampering

Status: fixed

SCTP's ports in fragments are now of unknown contents, and not accused: [lookalikes-as-families.md](../lookalikes-as-families.md). Test: `Pieces.K27_*`. What follows is from before that.

**Found by.** The project's own manual, which stated it as a limit.

**How it showed.** Each was a `modify` at an honest function.

**Cause.** A translation had to last 25 s (110 s for TCP). SCTP's ports counted as data. Fragments with IP options or extension headers were never
tied as pieces.

**Fix.** After 2 s of silence, a new choice for the end that was being translated costs one packet of unknown contents, and is then the rule. SCTP's
ports may change if its checksum stays as right or wrong as it was. Options must go with the fragments that need them, and a last IPv6 options header
may be repeated or cut. NAT64, rewritten payloads and changes inside a tunnel are outside what `nat` is defined to allow, and remain findings.

**Test.** `Translations.ANatThatForgetsEarlyIsNeitherAllowedNorAccused`, `Translations.SctpsPortsMayChangeWithItsChecksum`,
`Pieces.IpOptionsGoWithTheFragmentsThatNeedThem` and `Pieces.AnExtensionHeaderIsRepeatedOrCutWithTheRest`.

**Cost.** A NAT that moves an idle connection to another port gets an incident and no finding. The ports of SCTP in fragments still may not change.
