# N68: `verify` exits 0 when a dropping function lets nothing out

Status: fixed

**Found by.** A tester (a model), on the released program.

**How it showed.** A firewall passed nothing for 20 s, and those blocks were `intact`.

**Cause.** Only a live witness marked a silence.

**Fix.** `FunctionWatch` applies the witness's limits to the two captures. The function's own packets do not end a
silence.

**Test.** `Accounting.AFunctionThatLetsNothingOutIsSilent`.

**Cost.** Four or more policy drops at the very end of a capture are unknown.
