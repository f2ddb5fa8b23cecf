# Review of the holds' tests, and of the last fixes of 0.7.0

By a second model, which wrote none of them. **It is by reading alone: nothing was built or run.**

## Changed tests

| Test | Judgement |
|---|---|
| `HarmTest.N1391_*` | As strict from Linux 6.5. Before that it is **weaker**: it asserts that nothing is held, and no longer checks loss or order. That follows the decision to hold less where a hold cannot be harmless, and such floods also lose packets with no ChainWitness. |
| `CgroupHarmTest.N1391_*` | Rightly changed by that decision. The second also checks that holds resume, in order. Neither was seen to fail in its present form, and neither has a flood that begins during a spell. |
| `Sieve.*`: a finding may lack its packet | Weaker, narrowly, and accepted. Kind, hops and sureness must still match, and that side must have doubted the packet. |
| `Sieve.*`: a replaced packet may be vouched for | Weaker, narrowly, and accepted. The true history must have a copy, and a way through for every vouched packet of that family. Both allowances also apply to the test without shadows, which had passed without them. |
| `Junk.H902_*`, with 12 MiB | As strict. The assertions are the same, and it still demands the skip. |
| `Histories.*`, without `digest` across a new key | As strict. The field is new, and depends on the key. Across a handoff it is still compared. |
| `Unmerger.N2180_*` | Stricter: it demands the exact sizes. The added SYN keeps the link's two cases apart. |
| `Commands.K81_*` and `TenantLanes.*`, for the script | Right, since the script's cluster is now refused. No test floods a tap that is just at the limit. |
| `EntryTapTest.K78_*` | **Weaker** than the expected failure that it replaces. A turn of 2.5 ms now counts as a stall, which promise 1 allows, and the first 10,000 turns are not checked. The entry now says so. |

## Entries that claimed too much

- [N1391](bugs/N1391-local-flood-on-old-kernels.md) is open again. By its own figures, a flood that begins during a long spell lost over half its packets in six runs of six.
- [K83](bugs/K83-held-frames-seen-twice.md) is open again, for a small part. Frames that come just after a hook is added on another interface can still skip it.

## Fixes

| Fix | Can it hide a deed, or accuse an honest hop? |
|---|---|
| N2180 | We found no way: frames are cut before they are logged, and a witness tries its notes first. But it cuts whole segments of senders whose SYN it missed or has forgotten. That departs from promise 1, and the requirements list no such limit. |
| K81 | No. The check skips a chain that keeps its VNI, which is safe since an inline path never changes. |
| K78 | No. It only shortens holds. Up to two wake-ups in 256 may pass the margin, and are called stalls. |
| N4690 | It hides nothing, since one pair becomes two findings. If a link loops a packet back into the function that it left, the `inject` names the link before that function, as on a plain chain. |
| N4751 | It accuses no more. A forged acknowledgement may now use up a guess while the offset is unknown, but each guess serves once, and leaves a doubt. No test forges one there. The story with fragments was not run again, so that symptom is not shown to be gone. |
| N4630, N4631 | They change coverage, and no verdict. Taking time back can also take idle time, which errs low. |
| N4632 | It changes no verdict, but can overstate coverage. It cuts an outage to 5 s if the chain was both complete and growing just before the record came. With several taggers the chain keeps growing, so only completeness prevents that, and no test of the ledger's clock has several. |
