# Holding without harm

The [first kernel tagger](kernel-tagger.md) dropped packets whenever it was late, rewrote mixed trains, and gave frames back without their hash. This is the choice of
what to do instead. Runs were on four cores of a shared virtual machine with Linux 7.3, at a load of 25 to 50. Kernel source was read in single files and patches of
several versions, not in a tree of 6.1.

## Could the kernel hold the frame?

That would be best. A timer would release it whatever became of the process, and it would keep its socket and route. All of this is reasoned, and none was built.

| Option | Outcome |
|---|---|
| `fq` with a departure time | Right, but the build machine's kernel has only HTB, TBF and FIFO, so it could never be tested. |
| An HTB class for each chain, put in debt by a *plug* frame | HTB charges by length alone, and every class that lets a real frame go is charged for it too. So a plug needs a length that no real frame has. |
| A size table that makes one range of lengths dear | Lengths under 34 are free, but no helper shortens a tunnel's frame that far. A plug can be grown to 16 KB, but merged frames have such lengths too. |
| A size table on a child qdisc | Linux now takes one only at the root. |
| Plugs from the process | They come after the spell's first frame, which on a quiet chain is its only one. |

So the process still holds frames, and a surge during a spell [remains a way to lose them](bugs/K77-surge-behind-held-packets.md).

## Late or paused?

When the next packet of a held connection comes, it must wait (which a paused tagger may not make it do), or pass (and the held one must be dropped, which a running
tagger may not do). No timeout serves both. The program has to know which it is.

| Option | Outcome |
|---|---|
| A lease that the process renews | It is what there was. It cannot be shorter than ordinary lateness. |
| A second process that watches the first | It may be paused too. |
| A tracing program on signals | It needs more privilege, and a GPL licence. |
| `nanosleep`, whose remaining time the kernel writes when a signal breaks it off | Would work, but must wake regularly to be armed again. |
| **`poll`, with its `pollfd` in the gates' map** | Built. The kernel writes `revents` on every way out of `do_sys_poll`, also just before the thread is stopped, frozen or killed. |

So a sleeping thread's `revents` is set while the process runs, and 0 from the moment that it stops. Only that thread sets it again, by being woken. Any other might do so in
the microseconds before the stop reaches it too. A process that hangs with no signal is given up on after a second.
SIGSTOP and SIGKILL were run. A frozen cgroup and a debugger break the same sleep off, but were not tried.

## Mixed trains

| Option | Outcome |
|---|---|
| Thin the train in the program | It was a rewrite, and [crossed tenants](bugs/F114-payload-crosses-tenants.md). |
| Let mixed trains pass | The cheapest. But one that comes behind a held frame would overtake it, so such chains could hold nothing, and the lab's busy servers would have no coverage at all. |
| Hold it whole until its last spell ends | Each chain would wait for all the others' spells. |
| Have the kernel cut it into datagrams | Every later hop would pay for each. Not tried. |
| The process regroups the datagrams by their time | Fewer writes, but the outer IP ids change. |
| **The process writes runs of neighbouring datagrams** | Built. The wire gets the same bytes. It [nearly doubles the process's CPU](bugs/K82-trains-rewritten.md) on such traffic. |

At first a chain's turn counted its parts of trains. Under a backlog, the busiest chain then fell behind the others, and each train was cut around its parts. Only whole frames count now.

## The kernel's checker

Every step of the program is now a global function that takes the frame's state by pointer. The checker forgets what it knew of that state at each call, so its loops settle at once, and
the trick of a zero that it cannot see is gone. On 7.3 it checks about 3,400 instructions, where it checked 4,100.

## Real clients

`lab/netns/speed.sh`, one round each, in Mbit/s. The path gave 4,400 and 3,600 untapped.

| | Before | After |
|---|---|---|
| One TCP stream | 1,300 | 2,200 |
| 16 streams | 890, nothing clean | 1,200, nothing clean |

Sixteen streams stay in line behind each other for as long as they last. Letting one connection at a time drain and go free should end that, and is the next thing to try.
