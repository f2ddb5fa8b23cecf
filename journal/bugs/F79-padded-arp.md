# F79: ARP that a cable padded to 60 bytes read `modify`

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `kernel/padded_arp_reads_modify`.

**Cause.** Padding was left out of the envelope for IP packets alone. For any other frame it counted as a trailer, since a
protocol with no length may need its last zeros.

**Fix.** Ignoring the padding of every short frame would have let a link cut those zeros unseen, and exempting ARP alone would
have left EAPOL, PPPoE and short MPLS frames accused. So the rule is one-sided: a short frame that is not IP carries its length in
the envelope, and a link may pad it to the least size and do nothing else.

**Test.** `Envelopes.ALinkMayPadAShortFrameAndNotCutOne`, for ARP and for an unknown type.

**Cost.** The header has 38 keyed bits. A run with a frame that a link padded is read in full.
