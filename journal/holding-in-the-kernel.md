# Holding in the kernel

Held frames used to go through the tagger's process ([holding without harm](holding-without-harm.md)). It lost them in a surge (K77), on a kill and in a pause.
Earlier hooks saw them twice (K83), so a switch in user space doubled them (G4). A brake, a pace rule, a sentinel and a standby thread each patched one case.

The rule now: **a hold never loses, doubles or reorders a packet, and skips none of the host's filters. Where that cannot be had, nothing is held.**

Runs were on four cores of a shared virtual machine with Linux 7.3, at a load of about 50, and each figure is of one run. The same path's capacity
moved between 100,000 and 120,000 packets/s from minute to minute. Kernel source was read in Debian's 6.1.197. Figures marked *prototype* are from an earlier
study with a stand-in gate, and not from these runs.

## What makes a frame wait

| Option | Outcome |
|---|---|
| `fq` with a departure time | The build kernel lacks it. It cannot end a spell early either. |
| HTB, put in debt by *plugs*, a class for each chain and CPU | The prototype. A debt cannot be cancelled, so a flood fills the queue for the whole spell. It let 1,200 frames go at once, and needed a backlog of 16,384. |
| HTB with short plugs that a program renews | Reasoned only. It could stop early, but 250 µs slices are 12 timers a spell. |
| **TBF over `pfifo_head_drop`** | Built. |

HTB charges a packet after sending it. TBF keeps a packet at its head until it can pay, and only peeks at its child. So the plug itself is what waits, and a full
`pfifo_head_drop` drops it. That gives a program what nothing else here does: **a way to end a spell at once**, by adding fillers until the last plug has gone.
Each addition also runs the queue, which sends 64, so only a plug is ever dropped, as long as one CPU does the adding.

TBF has no classes, so a queue is a device. They are a pool, and a spell takes one for each CPU that it meets. Chains that are not in a spell cost nothing.

Plugs are made as in the prototype, by cutting a copy down to under 34 bytes, which a size table makes dear. The copy is now cut once, and each plug is a clone of it.
The cheap ones go first and pass on the bucket's tokens, so a spell of up to 4 ms has one timer.

## The way back

| Point | Option | Outcome |
|---|---|---|
| `rx` | To the start of the hooks, through the backlog | Captures see it twice. In a flood it queues behind newcomers, which must then be held too: the prototype lost 24% at 252,000/s. |
| `rx` | The same, marked `PACKET_LOOPBACK`, which packet sockets ignore | No helper, action or nftables rule may set that type. |
| `rx` | **`ifb`, from the hook's last filter** | Built. It goes on behind the hooks. |
| `tx` | `ifb` | Its flag makes the next tc action end the hook, or crosses a veth and hides the frame there (N961). |
| `tx` | A veth, as in the prototype | The backlog again. |
| `tx` | **`macvlan` on a device of ours** | Built. It hands a frame to our program within the queue's own run, with its socket and route. |

No program sees a frame leave an `ifb`, so a *twin* follows it and is counted. The prototype's twin went ahead. A queue's run ends after 64 packets, and could end between
the two, and a newcomer would then pass the frame. To put the twin behind, the copy must be the real frame, so it loses its socket.

Before Linux 6.4 an `ifb` takes only what `mirred` redirected, and from 6.4 a redirect from another device forgets that the frame was received. No one path serves
both, short of a filter for each queue at each point. So the tagger sends one frame at its start to see which it has.

Whether a hold is harmless depends on hooks that send no news, or send it late: nftables' ingress, generic XDP, RPS, tcx. The program reads them from the kernel's
memory as a spell begins, which is why it is now `Dual BSD/GPL`. A switch in user space cannot be told from `tcpdump` by its socket. But its frames are for another host,
and no bridge takes them.

## Order

Linux keeps a connection's order by keeping it on one CPU. The prototype sent a frame to its queue's CPU by RPS, which needs a write to sysfs that the package's user may not make.
Instead, the new CPU joins the queue while it is surely shut. Otherwise it **spins** until a fence has followed the frames through the old CPU's backlog.

| Senders that change CPU every 200 packets | Reordered at `rx` | At `tx` |
|---|---|---|
| One flood | 0 of 231,000 | 0 of 230,000 |
| Two that trade CPUs; the second to wait gives up | 0 of 336,000 | 99 of 367,000 |
| The same; one takes the other's queue over and flushes it | 0 of 300,000 | 126 of 324,000 |

So the takeover did not mend `tx`. It stays since it makes the queue's limit safe. [N1480](bugs/N1480-two-cpus-trade-held-connections.md) has the rest.
The wait was at first limited to 5 ms. Under emulation on a starved host that reordered 187 packets, so it is 50 ms.

## Surges

| Sender | `207f277` | Now, `rx` | Now, `tx` |
|---|---|---|---|
| Two local floods: lost; clean | | 0 of 544,000; 95% | 0 of 659,000; 81% |
| Local trains, cut at the sender | | 0 of 364,000 | 0 of 383,000 |
| From another CPU by RPS, 60,000/s: lost | 24,577 of 183,000 | 0 | 0 |
| 80,000/s | 55,929 of 243,000 | 0 | 0 |
| 100,000/s, the CPU's limit; with no holds it lost 0 | 17,015 | 7,881 | 61,791 |
| 120,000/s with the rule below; with no holds it lost 133,137 | | none held; 17,219 | none held; 64,704 |
| Three pauses and three kills during holds | | 0 of 6,425 | 0 of 6,425 |

A short run's last round is never clean, which is most of what is missing there. A lone chain of 1,000 packets/s for 90 s was 99.3% clean at `rx` and 98.7% at `tx`.
All the rest was `too_few_carriers`, about one round's worth, and 2% of packets were held. One TCP stream at 1 Gbit/s had no `timing_noise` either, with 10% held.

**The wrong guess was that a bound on one spell is enough.** A spell leaves its CPU less to do, and one that is 95% busy never makes that up. The old pace rule guessed
that from the process's speed. Now the kernel's own counts say it: `time_squeeze`, which a card's ring raises too, and the backlog's length.
The first alone did not move on a CPU that RPS had overloaded, which then held 68,674 packets; why was not found. The program cannot read those counts, since
libbpf finds a per-CPU variable only under `CONFIG_KALLSYMS_ALL`. So the process reads them every 0.1 s, and a flood's first spells are only bounded.
Past the CPU's limit, the losses are those of the logging programs, and follow the machine's mood. This machine's backlog is 16,384, so **Linux's default of 1,000 was tried only under emulation.**

## Mixed trains

Nothing can split a train on the direct way. It is held whole, and chains that share trains share a queue. They are told to be guests of one of them.

| `bench cluster --attach kernel --servers 1` | Typical, `207f277` | Now | 60,000/s in trains, `207f277` | Now |
|---|---|---|---|---|
| Timely coverage | 100% | 100% | 100% | 100% |
| The tagger's cores: process; programs | 0.032; 0.023 | 0.013; 0.039 | 0.453; 0.179 | 0.041; 0.119 |
| Held | 12% | 16% | 23% | 32% |
| Added delay, µs: p50; p99; p99.9 | 21; 2,736; 2,992 | 24; 2,944; 6,368 | 178; 3,216; 5,856 | 94; 5,536; 7,904 |

The programs' figure now has the next hops' work for what a queue lets go. **The tail is worse** on these crowded cores. A real-time thread used to let frames go, and a
softirq can be put off to `ksoftirqd`; that is a guess, and was not traced. A lone chain's ping took at most 3.3 ms at `rx` and 3.1 at `tx`, of 2,000.

## What went wrong

- **Every `rx` fence was lost.** It is a copy of a twin, which bears `ifb`'s flag and so skipped our own hook. Fences now go up to a `macvlan`, whose hook runs in a second round.
- **A frame held at `tx` skipped the peer's generic XDP program,** since from 6.4 a redirect marks it. Nothing clears that mark but an `ifb` or an `rx` hook. The old design had this too.
- **A queue was given up 1 s after it was due,** which a stalled machine outlasts. Now a late queue is tried with a plug, and only one that refuses it is passed.
- **`ifb` overwrites a frame's receive queue,** by which a card's send queue is chosen. It has as many queues as there are CPUs, and the program adds the 1 that it takes away.

## Debian 12's kernel

The kernel tests ran on 6.1.197 under QEMU, with its default backlog of 1,000. They found two things.

- With the hub set down, `mirred` dropped frames that the program had already decided to hold. A spell now begins only while the hub is up.
- **A flood of 10,000 from a local sender lost 188 to 3,868 packets in some runs on a starved emulator,** each time exactly what the backlog had dropped. That kernel leaves all receiving
  to `ksoftirqd` once it has been woken, and the sender then runs ahead of it. A long release is one way to wake it. A flood with no holds loses none (N1391).
  The test now keeps under 900 packets on their way, and the manual has the limit.

## What is left

- A generic XDP program further on than a `tx` point's own veth peer, and a socket that a tc program assigned at `rx`.
- A bulk chain's spells end at 512 packets, which is 0.6 ms at 10 Gbit/s. Holding only a marked connection would change only `admit` and the verifier's model.
- K78 is about inline taggers, which this does not touch.
