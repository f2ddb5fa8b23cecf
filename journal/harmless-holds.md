# Holding less where a hold would do harm

Three old bugs stayed open because no hold could be proved harmless: [K83](bugs/K83-held-frames-seen-twice.md), [N1391](bugs/N1391-local-flood-on-old-kernels.md) and [N2323](bugs/N2323-release-overflows-short-shaper.md).
[P11](bugs/P11-held-frames-skip-egress-chain.md) then showed held frames passing a firewall. One rule covers them: where a hold would do harm, hold less or nothing, and say why. An ordinary Debian 12 host must keep its holds.
All runs were on a busy machine. With these rules, one run of `bench cluster --attach kernel --rate 16800 --chains 27 --servers 4` had a timely coverage of 1.0 and no wrong verdict.

## Hooks that a held frame would skip

[Asking each frame](asking-each-frame.md) has since replaced this walk.

| Option | Outcome |
|---|---|
| Clear the frame's mark | No program can. |
| Let the process list the hooks | It learns too late, and never while it is paused. |
| Read Linux's global count of such hooks | Not built. Any container could then stop all the host's holds. |
| Ask only a spell's first frame | Frames that joined it skipped a new hook. |
| **Ask each frame, and walk the namespace's interfaces now and then** | Chosen. A frame that may not wait goes on at once, since to reorder it is the lesser harm. |

The walk runs in a frame's softirq, and only while a chain has traffic. This is what it added to the median `send()` at an `rx` point, with cold caches and 100 frames each:

| Further interfaces | One walk for both directions | One for each |
|---|---|---|
| 100 | 49 µs | 26 µs |
| 600 | 275 µs | 119 µs |
| 2,000 | 881 µs | 386 µs |

We had guessed 0.2 µs an interface for the first. The walk for `tx` still costs what that did, but only a bridge, a macvlan or the like needs it.
The next comes after 20 µs for each interface, or 10 ms. So a walk passes 100 µs at about 500 interfaces, or 200 for such a `tx` point.
A walk in parts would bound that. It was not built: it must keep a pointer to a device that may go, and a slow chain would finish it late.

## Floods on Linux 6.1

The first rule looked at the running task's priority, and the second at its cgroup too. Both missed a sender that waits while `ksoftirqd` runs. The weight of the CPU's run queue shows it, in three reads. N1391 has the figures. A [prod](prodding-softirqs.md) now covers floods that begin later.

## Queues out of sight

This was the first rule. [Finding overflows](finding-overflows.md) has the one that replaced it.

Only the verifier sees a loss on another host. It bets on each lost packet that it was held, at the true odds. A loss that is blind to the MAC makes the bet fair, so policy and congestion win 36 bits about once in 2^36 bets.
The proof is as costly as it is because the answer lasts: every new try of long holds would read `drop` again.

- **One stake or four.** A stake of a half loses steadily where most losses have other causes, as behind a firewall. With stakes down to 1/128, a policer was found after about 12 s while a tenth of all packets were blocked, and not in 40 s while half were. One stake alone was not measured.
- **To begin with holds of 1 ms** would spare some first losses. It was written and taken out: it changes how every chain gets its first MAC, and a MAC that is behind gets long holds anyway.
- **To let frames go at a pace** needs a plug for each frame, and a verifier that expects the pace. It was not built.

Not measured: a TCP flow that fills its link may lose packets mostly at spells' ends, and so have its holds shortened or stopped.
