# A review of the calm verifier and the beat that waits

A developer (a model) read d19b8269..69ffc928, which another wrote, and ran `bench neighbours` on it. The kernel's part was only read.

**No false `clean`, false accusation or lost verdict was found.** The verifier's changes decide only when it polls. A beat that is put off moves a round's end, and the block limit still ends it.

## The changed tests are looser

| Test | Before | Now | Judgement |
|---|---|---|---|
| `Folding.AHostDoesNotWaitForAGuestWhoseWitnessIsPaused` | Under 1 s, with 1% blocked | Under 1.4 s with that, and under 1 s with none blocked | The old case is 0.4 s looser, which is a real cost of one sweep a beat. A wait for the guest, who is paused for 5 s, should still fail the new case. |
| `SleepingTagger`, in `entry_tap_test.cc` | Looks within 20 ms while it holds | Within 50 ms | Looser by design. A new test bounds what mattered: a MAC is held at most 10 ms longer on average. |

## Costs

- **A tagger has less to spare.** A gate's lease lasts 100 ms, so a stall of 50 ms amid a MAC now ends its holds, where it took 80. That loses bits and harms no packet.
- **A queue that shrinks with no news is seen later.** Where a look takes 50 ms, the next comes after 50 s and not 5. Until then a spell may be too long for that queue.
- **Jammed and tampered servers lose some coverage.** With `--servers 24 --simulated-seconds 15` and seeds 2 and 3, before and after these commits and a few by others:

| | Within 2 s, % | Timely coverage, % |
|---|---|---|
| 4 ms of jitter | 99.94, 99.98; 99.97, 100 | 81.3, 78.4; 86.8, 80.8 |
| A third stolen | 96.8, 97.1; 97.3, 96.4 | 16.7, 12.8; 13.7, 12.3 |
| Jammed | 99.67, 99.77; 99.95, 100 | Under 1 |
| Jammed and tampered with | 99.66, 99.67; 99.70, 99.48 | 87.7, 87.1; **83.6, 83.5** |

[The options of each row](giving-up-a-mac.md). No run had a wrong verdict.
