# H105: A packet that a link holds across a new path, or a new `drop` or `send` selector, is counted as a drop and again as an injection.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** verdicts.md: "A dropped packet that turns up within 30 s is not also an injection", and "no packet is counted twice".
- **Seen.** A link holds a packet for 14 s. With a new permission or two new keys between, it is `drop 1` and `inject 1`. After the keys the injection has no `or` list.
- **Runs.** 3 of 3. 207f277 has it only for the two keys.

**Cause.** A new core, or an early renaming, forgot which packets a link had lost.

**Fix.** The core goes on across a permission, now also `nat` and `normalize`, and a second key keeps the former one.

**Second fix.** The last checkpoint of a path has the names of the packets that it proved missing, and the next core takes them at every hop. One that turns up is a sequel.
If there were over 1,024, or the key has changed too, every extra packet of the next 33 s is one, which is [U16](U16-about-30-s-after-upgrade.md). Doing that after every new path would have left injections uncounted on any chain that loses a packet now and then.

**Cost.** Up to 9 KB in that checkpoint.

**Test.** `Changes.H105_*`, and `ANewCore.H105_*`, which failed without the second fix.

**Review of the tests,** by a second model. The new test is stricter than the one that was expected to fail. It adds a restart of the verifier, and a true injection that must still be counted.
