# N5200: If one machine has all of a chain's taps and its verifier, what it misses in a standstill can read `drop`.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), while fixing [N4663](N4663-one-machine-bears-itself-out.md). It has been shown only in simulated time.

**How it showed.** The taps and the verifier lost 0.5 s together, and 50 packets read `drop` at an honest function.
Packets must leave the machine between two of its taps, and its host must throw them away while it stands still, unknown to its kernel. A function on the same machine, with links inside it, loses none.

**Cause.** A verifier compares its taps' clocks with its own, and here they are one.

**Rule.** N4663's, for the owner as for its heir: a machine counts as having stood still unless another machine's clock bears it out. For a chain whose taps share a machine, the verifier asks each replica of its group for its machine's clock every second (`ReplicaClocks`).
If that machine is its own, a step that finds something waits for one more answer, and is thrown away unless some other machine agrees. The readings go into the checkpoint's note, so an heir makes the same comparison.

| Option | Verdict |
|---|---|
| The leader's gain on the verifier, which `Reporter::take` sees | It is blind while the taps' machine leads, which is a third of the time with three servers, and across each election. |
| Place the verifier elsewhere | Home verifiers are the cheap case, and with three servers an heir may have to be at home. |
| Hold back each tap's progress until a replica has answered | Every clean verdict would wait too, and each sweep would call the ledger. |
| Drop the step and replay, as for a lease that has run out | A replay of up to 20 s for each finding. It is kept for when no replica answers. |
| **Any replica's machine** | It knows nothing of elections, and outlasts the replica's process. It costs such a verifier a connection to each follower, and a call a second to each. On a single server it asks once in 10 minutes, and no finding waits. |

**It also ends N4663's cost.** An heir had only the ledger's dating of the checkpoint, which is void if the taps' machine has led, or if the checkpoint took over 0.5 s to be saved. A replica's clock needs neither.
A single server's crash cost nothing before either: its two taps passed. `bench failover` did lose backlogs when overloaded, since its taps name no machine and so count as one that is not the ledger's.
With 100,000 flows on seven shared cores a kill and a move changed none of 1.8 million verdicts. With 500,000 on three, verdicts were 18 s late with no fault, and a kill left 341 of 512 chains partly `tap_blind`.

**A wrong guess.** The first test set every clock back while traffic went on, and 32 packets read `inject`. No clock does that: the verifier's own had gone back too, so its doubt ended before times that it had already read. The test now pauses the machine.

**Left.** A chain whose packets are only counted is counted up to the last answer, so its findings may come 0.4 s later. A machine that has the ledger too is [N5450](N5450-one-machine-has-the-ledger-too.md).

**Test.** `OneMachine.*`.
