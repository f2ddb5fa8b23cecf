# Binding an envelope to its packet

A run's sum of envelopes was keyed by connection, so it forgot which packet had which ([F48](bugs/F48-link-swaps-headers.md),
[F55](bugs/F55-remarking-accuses-link.md)). At a witness the mend is plain: key it by the digest. The tagger was the hard part, since its
manifest must not let a verifier confirm the contents. That is what the timing is for.

| Option at the tagger | Why not, or why |
|---|---|
| Key the manifest's sum by the digest | Two lines. But every run would then carry a keyed checksum of its packets, and the MAC would decide nothing on the first link. |
| Key it by a few bits of the digest | A swap passes at the odds of those bits, and the sum still checks the contents at the same odds. |
| Bind only envelopes that differ from the run's first, or only connections whose envelopes vary | It says nothing in the common case. But a link can exchange two packets' places and envelopes across the end of a run, and leave both runs uniform. |
| Key it by the place in the run | Links and functions may reorder, so mixed runs would be read in full all the time. |
| **Put the binding in the MAC, and in the sums given on request** | Chosen. A swap is then found as any change on the first link is: the MAC fails, the sums differ, and a replay reads the run in full. The manifest keeps its sum by connection, which finds a plain change at once. |

A capture's envelopes are 0 and bind to 0, so stored manifests and their MACs are as they were.

One test broke for a reason that had nothing to do with it. It altered packet 102 and expected a replay, but the new MAC moved the end of a
run onto that packet, whose marker gave it away at once. It now alters three neighbours in turn.
