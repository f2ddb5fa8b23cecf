# Taps that do not wait for Linux's lock

**Problem.** `bench cloud` met its goals in 1 run of 12 ([bench-cloud.md](bench-cloud.md)). Nearly every question about an interface takes RTNL, one lock for all network namespaces. A change to tcx holds it for a grace period (`tcx_entry_sync` in `kernel/bpf/tcx.c`).
A port makes three such changes at its birth and two at its death. So the taps are the lock's chief holders, and by our count asked some forty questions for each port, on the thread that reads the ring and answers pulls.

Three things went wrong when the lock was busy, and each needs its own cure.

| Symptom | Cure |
|---|---|
| No pull is answered. | A keeper thread asks Linux. |
| The logs are complete only up to the last news and audit, so verdicts are late all the same. | Byte counts that need no lock. |
| A guest speaks before its port is watched. | One wait before the program runs, and little after. |

[The kernel's README](../src/kernel/README.md#linuxs-lock-on-all-interfaces) has the rules.

## The keeper

| Option | Why not, by reading |
|---|---|
| Split the Watcher into a half for the ring and a half for interfaces | Slots, gates and points are used by both, at some twenty places. |
| A coroutine on the data thread, with each call on a worker | Two wake-ups between calls. Linux's mutex lets a quick caller take it again, and a slow one queues anew for each question. |
| **One mutex, which the keeper lets go of only inside a call that takes RTNL** | Built. The rules for bindings and hooks stay as they were, in one order, and run without the thread in most tests. |

Settings other than ports and keys still wait: a new log must begin just as its points are watched.

## Counting instead

`/proc/net/dev` is read under RCU. We compare bytes and not frames, since a guest that takes merged frames makes the frames drift. The comparison is two-sided, so it has no slack that a program in front of ours could use, and needs no list of tcx.

Counts only ever let a log go on. The keeper still tells every lapse that it would have told, from the same time. So a hole in these rules costs a late excuse, and not a missing one.

## What went wrong

- **The first draft accused a link four times in 90 s.** The tagger ignored the time that a pull gave it as complete. That was an old bug too: [N7200](bugs/N7200-tagger-complete-beyond-its-audit.md).
- **The second covered nothing.** It took the news for the state of every tap device. Linux tells of a deletion two grace periods after the device has left its list, so each port that went seemed to have lost its program. Only a port with no interface goes by the news now.
- **`if_nametoindex` is no free question.** For a missing name Linux looks for a module. `SO_BINDTODEVICE` does not.
- **One wait before attaching was not enough.** Some thirty questions after it kept the next port waiting. Three runs that began at one moment, on one kernel, lost their first seconds to that (below). A newborn's audit now begins from its bytes, and the tagger's second program waits until nothing else does.

| Not built | Why, by reading |
|---|---|
| Attach as a device is made, before its guest is known | Setting it up would then queue behind us, which wins the race outright. But it puts a program on a stranger's device, and helps only if the keeper is idle. It is the next thing to try. |
| `clsact` on new ports, which costs no grace period | Open vSwitch and libvirt use that place for their own `ingress` qdisc, and adding it stops a running interface. |
| A doubt that names its port ([N5303](bugs/N5303-a-missed-frame-doubts-the-whole-side.md)) | A verifier knows a packet's Ethernet addresses only as a hash of both. |

## Runs

No run of the last three builds had a wrong verdict. **What each step gains by itself is not known:** other tests shared the lock, and they differed more than the builds did.

Short runs with `--changes 4`, twice the usual, on three or four cores of a machine with a load of 40 to 130. A short run loses 0.5 to 1% to its last round alone.

| Build | Seconds | `--tamper` | Coverage | Deeds untold | Healthy |
|---|---|---|---|---|---|
| Before, seven runs | 90 to 120 | 0.01 or 0.02 | 88.6, 92.3, 93.0, 94.8, 98.6, 99.4 and 99.4% | 144 of 36,978 | in one |
| First draft | 90 | 0.005 | 60.8% | 63 of 2,008 | no |
| Second draft | 90 | 0.005 | 0% | 174 of 1,957 | no |
| Keeper, counts and one wait | 50 | 0.005 | 98.4% | 0 of 1,056 | yes |
| And little after | 60 | 0.005 | 98.9% | 0 of 1,221 | no: [N7201](bugs/N7201-mark-stalls-at-a-new-key.md) |

Five minutes, at the usual rates:

| Build | Machine | Seed | Coverage | Deeds untold | Needless critical | Healthy |
|---|---|---|---|---|---|---|
| Keeper, counts and one wait | Idle but for these three, which began and reloaded at one moment | 401 | 93.2% | 8 of 1,342 | 0 | no |
| | | 402 | 95.2% | 4 of 1,321 | 0 | no |
| | | 403 | 96.2% | 2 of 1,276 | 0 | no |
| And little after, and N7201 | One at a time, on three cores at nice -10, beside builds and tests with a load of 70 to 130 | 411 | 99.6% | 0 of 1,170 | 0 | yes |
| | | 412 | 98.3% | 0 of 1,297 | 1 | no |
| | | 413 | 99.2% | 0 of 1,368 | 0 | no |
| | | 414 | 99.6% | 0 of 1,269 | 0 | yes |
| | | 415 | 96.9% | 7 of 1,480 | 0 | no |

So two of five met every goal. The last build was not run on an idle machine, nor three at a time. In seeds 411 to 414 no tap lost the race to a port, and no packet was of unknown contents.

- **Seeds 412 and 413** were `STUCK` just after their reloads, whose handovers ended 1.2 and 0.7 s after they were ordered ([N7203](bugs/N7203-some-logs-still-wait-for-linuxs-lock.md)).
- **Seed 412** was so once more, when a stopped guest's losses were told after 3.5 s. That was not traced. It also had 0.6% each of `timing_noise` and `too_few_carriers`.
- **Its needless incident** was a drop and a rerouted packet's copy, told as one `modify`, with all 24 other copies labelled. By reading, the checker took one of those 24 for it. We left the checker and the count as they are.
- **Seed 415** was blind in its first seconds, as its eight guests started together, and was `STUCK` then and at its reload. We did not trace it, and take it for lost races (N5303).
