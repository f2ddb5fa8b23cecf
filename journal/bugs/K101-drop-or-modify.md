# K101: the test of changed envelopes accepts "drop or modify"

Status: not a bug

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** The code's author loosened a reviewer's test.

**Judgement.** A finding may give the likeliest kind and list the others, where the evidence leaves it open, as it does among copies at a stream's
end. The test still wants exactly 4,000 packets told, and `modify` at the right hop in every verdict with findings. It does not bound how many are
hedged.

**Test.** `Streams.ChangedEnvelopesOfManyCopiesAreEachToldOnce`.

**Second opinion.** Another developer (a model) agrees. Promise 3 lets a finding among identical copies be "told once, with its range", and the test asks for that count exactly. Promise 2 asks for the kind, and the true kind and hop must be in every such verdict. A change that hedged all 4,000 would still pass.
