# Overload

Overload may show as behind or unverifiable, never as a wrong verdict. Offered 2 million packets/s, `bench cluster` had
called five blocks falsely tampered, and other overloaded runs had false cleans and a miscounted block. None had a known
cause. All runs here were on 4 to 12 cores of a shared 32-core AMD EPYC VM.

## How they were found

Offering too much reproduced a wrong verdict in 3 runs of 19. But it mostly overloads the lab, whose own losses excuse
almost anything. Two sharper ways overload only the product (`lab/overload.py`):

- pin one tap's data thread to a core that a busy loop shares;
- stop taps or a verifier with `SIGSTOP` for 60 ms to 1.6 s, again and again.

With `--tamper 0.002`, the pauses gave a wrong verdict in about one run of three. Temporary prints gave each accused
packet's fate, the taps' overflows and the verifier's windows.

## Causes

All but the last have a test.

| Symptom | Whose | Cause | Evidence |
|---|---|---|---|
| False clean at the firewall | product | A pull read the lapses before the runs, and a tap forwards between the steps of a pull. Under overload a pull took over a second, so its runs showed gaps whose lapse came an answer later. | The packet was due back during a logged overflow, inside such a pull. |
| The same | product | An overflow of the return socket explained an absence for 1.2 s from arrival, though a stalled witness may let the packet in much later. | Read from the code; then a rig test |
| False drops on a fast chain | product | Packets of earlier runs, waiting behind an unsettled ghost, counted among the 32,768 that may pass a missing one. | Read from the code; then a rig test at 150,000 packets/s |
| False drop beside a small loss of a tap's | product | A lapse's count was used up in order. A real drop took the excuse, and the tap's own loss accused another block. | A rig test written for the next row |
| `inject` in an untouched block | product | An altered packet's original was excused by an overflow, so its ghost paired with nothing and went to the block that was open next. | Live, 42 cases in 5 runs; each one printed had an altered packet just before |
| The same | product | A run was let go 200 ms after its own time, before a stalled altered form of its last packet came. | A rig test |
| `false_tampered` for a packet that the lab had lost | checker | With the tagger 200 ms behind, times do not tell blocks apart. A pool's nameless finding, judged first, took a packet that a connection's verdict then named. | Live, 14 cases, each packet already claimed; a unit test of that order |
| `false_tampered` for a stray | checker | The stray was an altered or rerouted packet. Naming it is true, and is now allowed once for each. | Live for altered ones; inferred for one reroute |
| `policy_count` | lab | The lab stopped following a packet once it had altered it, and then lost it in its firewall's socket. | Inferred from one verdict; a unit test |
| Drops after the machine froze | lab | A link that holds a packet for 14 s has dropped it. The lab noted only the holds that its model chose. | A unit test |
| Drops on spread chains counted as misreported | checker | A packet that a remote firewall may have blocked took the finding first. | A unit test; not rerun on many machines |
| Injections "never reported" under heavy tampering, with no overload | checker | A finding took the earliest injection within 5 s, which an earlier verdict had shown as another kind. | Live: 7 in 3 runs, of which the 5 that we looked up were in the verdicts; then 0 in 6 |
| A one-packet block that no packet fitted | checker, probably | A shared tag ([checker.md](checker.md)), or a packet that the checker had let go. | Not reproduced |

The first row is the likeliest cause of the earlier 99 false cleans, and the seventh of the five false tampered. Those runs
kept too little to prove it. 

**A lapse no longer has a budget.** The design let it explain missing packets only up to its count, so that blindness
would be no excuse. But a count cannot say which packets were the tap's, and a verdict accuses a block. The kernel's count
had hidden this, since we multiply it by 128. Now all that go missing at that tap, within a few hundred milliseconds of
its loss, are `tap_overflow`. None is clean.

A first version sent a ghost to the strays if the hop had lately excused a loss. A replay from a later checkpoint does not
know that, so it put the ghost in a block and reported it twice. The restart tests caught this for blind taps. We narrowed
it to overflows and thought the rest too rare, but 2 of 24 paused runs then named an injection on the first link that another
verdict had named, and tampering there causes replays. The rule now reads only the lapses, which every replay gets.

**One wrong verdict remains**, seen once in the last 16 paused runs, at `--tamper 0.001`. A packet was rerouted around the firewall
while taps were being paused. It was rightly reported in its block, and also as an injection in one that had ended 1.4 s before it.
We guessed that an injection on the first link had made up its run's count, but twelve tries in the rig did not repeat it,
so the cause is not known. On many machines, `policy_count` has also failed when the lab ran seconds late; a remote station's hold is
the suspect, since a chain's home cannot see it.

A pull also got only 150 us between turns of 5 ms. It now gets a fifth of an overloaded tap's time.

## One tenant's flood

A tap's chains share a socket, and the kernel drops all of them alike.

| Option | Outcome |
|---|---|
| A socket for each share of the chains, steered by VNI | Not built. A message holds many chains' datagrams and is steered whole, so a chain would be reordered, or messages would have to be split. |
| Read on, and shed the chains that send over half as much as any in the batch | Failed live. The busiest chain of the mix is a fifth of it, so too little was shed and the socket still overflowed: all 500 chains with traffic lost packets. |
| Hold every chain to one limit in each batch | No overflow, but 288 chains lost packets: a small chain's burst of 64 fills its share of a batch. |
| **Hold every chain to one rate, set each 50 ms** | Built. With a witness and the exit on a third of a core each, at 400,000 packets/s, 216 and 128 of 512 chains lost packets, and 93% and 97% of verdicts came within 2 s. Release 0.1.0 had 506 and 11%; its slow pulls count in that too. In a model, a chain beside a flood loses nothing. |

Shedding begins only when the socket is half full and steady work does not gain on it, so a stall's backlog is not
shed. The other chains' packets wait several milliseconds meanwhile, so they keep their packets and timely verdicts, but
may read `timing_noise`. Shares are by chain, so a tenant with many chains gets many. A flood of single datagrams costs
nearly as much to read as to pass on, and can still fill the socket.

### The guard made overload worse

At 1.6 million packets/s coverage had fallen from 56% to 5.9%, with 13 of 16 million packets in `tap_overflow` blocks. We first blamed the taps'
logs, and then the evidence that the verifier asks for. The guard had a large part. On four starved cores, at 200,000 and 280,000 packets/s, the taps lost 703,000 and
988,000 packets with the guard, and 50,000 and none with it switched off. Those are single runs at a load average of 70.

The guard had been made quick for floods of small packets. Above 60% full it halved its share after any 2 ms without gain, and on a busy
machine that is any wait for the CPU. It then took half a second to rise from a tenth. All that time it shed with an empty socket, and did not sleep. So it
ran at nine times the usual weight against the next tap, and sent that one smaller messages.

| Change | Why |
|---|---|
| It begins only if the socket is about to overflow | A socket of large packets holds a third of a second, which rides out most waits. |
| Nothing is shed while the tap is within 5 ms, and the tap sleeps as usual | What is lost is then the excess, whatever the share. |
| The share follows the sum of the ground lost, and rises when ground is gained | A first version took a step from each spell's own pace. Short spells mostly fall while the tap runs, so it shed too little and the socket overflowed. |

`tests/tapd/flood_guard_overload_test.cc` models a tap that gets its core 4 ms at a time. It leaves out the spinning and the cost of a message, so it flatters
the old guard. These are 10 s at each load in turn.

| Load | Lost, %: before | After | Packets of chains that lost any in the same half second, %: before | After |
|---|---|---|---|---|
| 1.05 | 11.5 | 1.2 | 31 | 4.5 |
| 1.1 | 21 | 10 | 51 | 26 |
| 1.2 | 35 | 20 | 72 | 45 |
| 1.5 | 62 | 44 | 94 | 79 |

**This did not bring the coverage back.** On an idle 32-core VM at 1.6 million packets/s, three runs each, the taps lost 52 to 58% of packets before and 38 to 42% after.
Timely coverage was 5.9 to 11.6% before and 1.7 to 6.1% after, and the median verdict took 1.7 to 2.4 s before and 2.5 to 3.2 s after. The later commit has other work too.

Our reading, not yet tested, is that two loops remain. A witness pays by the message, and thinning a train of mixed chains saves no message, so a small excess takes a
great loss. Every run then differs, so the tagger gives all its details, and the bytes beside a packet rise from 3 to 17. A witness could regroup by chain while it is behind.
Or the tagger could be told to shed, since a packet that it never logs spoils no block.

In four of those six runs a real loss on a link was told in a later block. It had taken a lapse's budget, each shed packet then took the next lapse's, and the last
was left over. `tests/verify/verdicts/long_overload_test.cc` shows it in 2 s.

[floods-in-the-verifier.md](floods-in-the-verifier.md) has what a flood costs the verifier.

## An overloaded tagger

At 400,000 packets/s, a busy loop took half of the tagger's core. It had been holding 44% of packets. In the next second it
held 3%, in three of those tenths none at all, and it lost none.

## A machine starved of CPU

With the whole machine short of CPU, `bench cluster` reported hundreds of wrong verdicts. Three cores repeat it, with `--rate 42000 --chains 60 --servers 8`, or
with `--attach inline --rate 28000 --chains 45 --servers 7`. The lab then runs 3 to 4 s late. Temporary prints gave each packet's times at every stage, and each socket's overflows.
These are single runs of 10 s on a shared VM.

| Symptom | Whose | Cause | Evidence |
|---|---|---|---|
| `false_clean`, `policy_count`, false drops | lab | Its own sockets overflowed. It dated an overflow by when it learned of it, and owned a loss only within 2 s of that. So it blamed a tap. A packet lost in the firewall's socket is rightly a policy drop. | All 358 false cleans of one run vanished on the way into the firewall, whose socket's overflow was noted 2 s or more later. In the kernel, 5,651, 9,974 and 134,214 packets vanished before three sockets that counted 5,651, 9,975 and 134,216 drops. |
| `false_clean` | lab | It gave a packet up after 10 s, though the sink had not read its socket that far. | All 12,456 of one run had left the last link, and the sink's overflow was learned 8 s or more later. |
| Stray drops | checker | A packet was held past 3 s at one hop, went on, and was held or lost again. Both drops are true, but a packet could explain only one. | One stayed 3.2 s on the first link and 6.6 s on `ids>dpi`. Allowing for it took a kernel run from 8,154 to 1. |
| A stray `inject` with no `or drop` | product | The verifier skipped to the present while a hop held packets. One that came out over 5 s after the unread part could be late only if the tap had restarted. | One had stayed 7.3 s in the IDS; then a rig test. |

The lab now takes an overflow's own times from the socket, and holds them against the time at which it sent the packet. Each later hold or loss explains one
packet of one stray drop, in that connection, at that hop, and dated by the packet's return (`lab/check/second_drops.h`). No excuse depends on the run being overloaded.

We first guessed that the stations let packets be overtaken for over 400 ms. Every accused hold that we looked up was past 3 s.

Afterwards four inline runs had 0, 0, 0 and 1 wrong verdicts, and two kernel runs had 2 and 1. None was a false clean. What is left:

- One kernel run had one plain `modify` on `ids>dpi` in a stray, and 354 packets lost that the lab did not own. Neither is traced.
- The lab does not follow its own injected packets from stage to stage. One or two in a run are told as dropped further on, and count as wrong. They were probably held or lost like their neighbours.
- The checker matches a finding with a packet that left the tagger within 10 s of it, and the lab gives up on one after 10 s at a stage. Packets older than that can still count as wrong.
- A packet held across a skip reads `inject or drop`, and in other long holds we saw `modify or drop or inject`. The drop is the true reading, and is not the first. The cause of that `modify` is not traced.
- A checkpoint does not record a skip. An owner that replays within 30 s of one may still give the plain `inject`.
