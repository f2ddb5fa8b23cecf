# F64: connections with the same addresses and ports in two VLANs share a flow, which is named after one of them

Status: fixed

Ended by [repeats-and-shared-tags.md](../repeats-and-shared-tags.md). Test: `Vlans.F64_*`. What follows is from before that.

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** A NAT that gave each a port of its own read `modify`, and the two shared a flow.

**Cause.** Translations were kept without the VLAN. So is a connection's tag, by which the tagger picks the flow.

**Fix.** The false `modify` is mended: each VLAN has its own translations. The shared flow is not. A function may change the VLAN, and the verifier
deals packets into blocks by the tag that they have at the exit. With the VLAN in the tag, every function that retags would need ties. Verdicts are
right, and findings name the packet's own VLAN.

A developer (a model) worked through pooling both connections once the tagger sees them clash, and did not build it. A block is named as it opens, and can close only in a round, so the first mixed one would keep its
wrong name without a new flag in the manifest. The two would also lack the flows that promise V20 gives them. The same holds for [K16](K16-tags-collide.md).

**Test.** `Translations.EachVlanHasItsOwn` and `Translations.AnotherVlanOnTheWayOutDoesNotFreeTheAnswers`; the tester's script passes.
`Vlans.Open_F64_EachHasItsOwnFlow` shows what is left.

**Cost.** None known.
