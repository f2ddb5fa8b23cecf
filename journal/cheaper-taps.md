# Cheaper taps: waking, packets and memory

**The problem.** The taps' processes took 290 of [the fleet's 660 cores](where-the-time-goes.md). A quiet server's took 0.03 cores for 370 packets a second, and a busy one's about 500 ns for each packet at each point.

The figures are from four cores of a shared virtual EPYC machine, whose load was 60 to 160 on 32 cores. So old and new ran at once or in turns, and only ratios mean much. *Old* is main at about 7faf5dfb. *New* also has other developers' work up to then, such as the programs' shortcut, and not the verifiers' calmer schedule.
Each is `bench cluster --attach kernel --ledgers 1 --replicas 1 --seconds 8 --seed 7`, with:

- *quiet:* `--rate 1480 --chains 27 --servers 4`
- *typical:* the same at `--rate 16800`
- *singles:* `--rate 60000 --servers 1 --trains-from 10000000`

## All together

| For one server's taps | Old | New | Target or floor |
|---|---|---|---|
| Quiet: cores, in three pairs | 0.028; 0.031; 0.029 | 0.020; 0.021; 0.020 | About 0.01 |
| Quiet: context switches a second | 230 to 253 | 153 to 171 | About 50 |
| Quiet: system calls a second, in one pair under strace | 1,562 | 925 | |
| Typical: cores, in three pairs | 0.045; 0.046; 0.057 | 0.037; 0.035; 0.034 | 0.05 for the whole server |
| Typical: resident MB, with 30 of shared libraries | 306 to 313 | 175 | 128 |
| Singles: ns a point, in two pairs | 490; 510 | 465; 450 | 160 |

All quiet runs had over 99% timely coverage. Under this load three of the six typical runs did not (63% old; 90 and 91% new), nor did the first old run of singles (98.6%). Thirteen more new runs of singles gave 350 to 465 ns.
One new run of singles had five wrong verdicts, which were [later reproduced](bugs/N5600-wrong-verdicts-once-in-singles.md).

With the verifiers' calmer schedule too, and the machine slower still, three more quiet pairs gave 0.040 against 0.025, 0.027 against 0.018, and 0.041 against 0.027. **Two of those new runs covered only 97.9 and 97.3%,** where the old had over 99.3%. We did not find which change costs that. Two typical pairs then covered under 65% with either build.

**Most of the gain on quiet and typical servers is the lab's.** Its servers had a witness node for each of three functions, and a real one has one. In two rounds of quiet runs, four at once and all short of 99% coverage, the taps of four servers took:

| Old | New, with `--witness-for-each` | New | New, without the shared thread |
|---|---|---|---|
| 0.140; 0.162 | 0.118; 0.158 | 0.106; 0.115 | 0.097; 0.110 |

The second and third columns have the shared thread, which costs 5 to 9%. So the product's own gain is roughly 10 to 20%. Two rings fewer are also 70 of the 135 MB.

## Waking

A wake-up cost about 115 µs. The profile is flat: switching has 14%, and little else over 2%. We take that for cold caches, so the cure is to wake less, and to touch less in each.

| Step | What it removes, on a quiet server |
|---|---|
| The tagger sleeps from a MAC's end to the next fold | Over a quarter of its 50 looks a second, in a simulated test. A chain that is neither guest nor carrier still needs them all, since its round may end with any packet. |
| A pull leaves the sockets alone until the tap has had an inline chain | 119 `recvmmsg`, 119 `getsockopt` and about 250 `epoll_wait` a second, with the fewer nodes |
| A data thread sleeps on a timer that each pull puts off | Five wake-ups a second for each tap that is pulled at least every 200 ms. It costs 70 `timerfd_settime`. |
| The audit asks for a link's counts alone, and for no acknowledgement | Half of its `recvmsg`. A veth whose peer is in another namespace still needs the whole description. |
| The audit samples just before the multiples of 120 ms at which verifiers poll | No CPU. A poll on that grid should find it under 16 ms old, and not 60 on average. Not measured. |

The machine was too noisy to give each of these its own share of the CPU.

### One thread for a server's taps: built, and taken out

Commit 680bcfc8 runs all the taps' event loops on one thread, as long as their tasks are short. A watchdog hands the waiting to a stand-in after 5 ms, and that tap goes back to its own thread. So nothing had to stop blocking, and a flood delayed a neighbour's pull by 5 ms at most.

We guessed that a server's pulls could be made to come together. They cannot: a verifier reads the tagger, the witnesses and the exit 8 ms apart, or a packet in flight would hold back a run at every hop. With one witness, no two of a server's taps are then pulled at once.
The thread spared no wake-up, and on a loaded machine tasks looked long and took the extra hop. By itself it gave 0.126 cores against 0.132, within the noise. With one witness it cost 5 to 9%, and a fifth more switches.

### Not built

- **The audit within a pull.** To list a hook's tcx programs takes Linux's interface lock, and the audit relies on that lock to have heard of every earlier change. A pull must not wait for it. Counts from sysfs or `/proc/net/dev` need no lock, but reach no peer in another namespace.
- **Heartbeats in pulls.** A tap has one every 4 s, which is under 1% of its wake-ups.

## Packets

These are an earlier study's steps. They are timed by themselves here, in ns, with warm caches and three repeats. The sizes follow the reference mix.

| | Before | After |
|---|---|---|
| A tunnel's outer headers | 46 to 47 | 18 to 19 |
| Digest, tag and envelope of plain IPv4 TCP or UDP | 69 to 72 | 34 to 38 |
| A TCP segment of 1,448 bytes, four at a time | 110 to 112 | 44 to 48 |

The study remembered each slot's last right headers. We check them afresh, which needs nothing forgotten when a point changes. IPv6, VLANs, steering and rewriting chains take the general way still.

**That saves 63 ns of about 500, and the run shows no more.** The same work takes about twice as long there: the digest has 16% of the samples, and the outer headers 7%. Reading the ring, finding the chain and storing the packet have 14%. Each is a first touch of memory that another CPU wrote, or that has left the cache.
A fifth or more is the kernel's, on a machine this loaded. We did not get further. Less arithmetic will not reach 160 ns; fewer lines touched might, which needs smaller records and logs. Bulk TCP was not run end to end.

## Memory

Loading a program parses the kernel's types, and the allocator kept those pages, since it returns them only as a thread goes on allocating. Purging once after a load took a server's private heap from 55 MB to 12.

What is left is three rings of 35 MB, 14 of other maps, and the libraries. Rings of 16 MiB for the tagger and the exit would give about 140 MB, and halve the time that a transfer has while its large ring is made. We kept them.
At 10 Gbit/s three large rings take 820 MB by themselves, so that target is missed too. It was not measured.
