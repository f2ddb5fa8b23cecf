# Review of the idle exit's limit, the cloud's tests and the reloads

By a second model, which wrote none of those changes.

## 0.8 s on a switched link (N5301)

**It is within the promises.** Promise 4 makes a `drop` of any packet that is held past a stated limit, and the manual states this one. It still needs three overtakers and their 400 ms.
By reading, a tap's own trouble is excused as before: a tagger's stall widens the packet's bounds, and an exit's gap is known before the limit can pass.

**But it accused more than it had to.** It was made for idle instances, and also hit busy ones. A queue to one server that grew to 2 s, kept its order and lost nothing was told as drops, which it had not been before. That is [N5754](bugs/N5754-slow-exit-accused-beside-a-fast-one.md).

| Option | Judgement |
|---|---|
| Undo it | Every drop is 3 s late again wherever a server is idle. |
| Await each instance that has let out anything lately | A trickle at one server would bring the 3 s back. |
| **Await all instances while packets come out over 400 ms late** | Built. A queue that is being served lets out such packets before any reaches 0.8 s. A link can so delay verdicts by up to 3 s, as it could before N5301. |

What is left: a switch that stops altogether for 0.8 to 3 s, with no warning and on one server only, reads `drop`. It looks like an idle server and a loss until it is too late for a timely verdict.

## The changed tests

| Change | Judgement |
|---|---|
| `bench cloud`: a drop and an injection as one `modify` (8ecde2fc) | Stricter backwards, by 2.5 s or more. Forwards it may be 0.5 s laxer, which the manual's dating by runs allows. It has a test at both ends. |
| `bench cloud`: 20 ms in the first pairing (3f087293) | It excuses no finding, since a later pass already allowed 1 s. It could hide a needless alarm only if two findings of one connection, within 20 ms, had swapped their labels. |
| `played_function.h` | Stricter. Each answer is still the first `Interior`'s, and a restored one must agree. |
| `changes_test.cc`, `ring_test.cc`, `routed.py` | A new return type, a call that attaching now needs, and a function cut in two. No expectation changed. |
| `NetworkRig` | The links of instances below 16 keep their seeds, and no two links share one. |
| `ovn.sh` | The same checks, on an easier network: no tagger is at a port of the switch in user space any more. That case is left to `user_space_switch_doubles_packets.py`, which has no OVN. Its passing is no gain of the product. |

The checker never asks whether a label was earned, so a forgery that got `switched` would pass. `Migration.*` now asks that in simulated time.

## Reloads under faults

`tests/bugs/kernel/reloads_meet_faults.py` relays a handover, and at one of its five messages kills or pauses the old process, the new one or the verifier. A new key, a permission or a port comes with it, under 50 deeds a second.

Nine runs had 76 such reloads and 25,594 deeds, with tcx and with filters. In six reloads the pause was 12 s, which is past the other side's patience. The machine's load was 60 to 155.
No block had two verdicts, no deed was told twice, no honest packet was accused or lost, and each untold deed lay in a time of unknown contents. Two faults were found:

- [N5751](bugs/N5751-killed-taggers-devices-outlive-reloads.md): killed taggers' devices piled up, until the tagger could not watch.
- [N5752](bugs/N5752-nats-drop-reads-as-plain-modify.md): six drops at the NAT read as plain modifications. After the fix, ten reloads with the verifier paused showed none.

One run of `bench cloud --seed 8` for 200 s, at a load of 120 to 155, had 95.6% coverage and labelled the copies at its verifier's move.
Its one wrong verdict was the checker's ([N5755](bugs/N5755-cloud-bench-counts-a-copy-twice.md)). So, by the times, was its one needless incident: a real `modify` beside a gap was told as `inject` with `modify` under `or`, and paired with a copy from 0.5 s later.
That gap was [N5306](bugs/N5306-reloaded-tap-doubts-a-reused-name.md).

Not tried: two taps in one handover with a fault, bulk TCP, a guest that speaks on the port which changes, and Linux 6.1.
