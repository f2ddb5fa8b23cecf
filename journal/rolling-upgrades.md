# Rolling upgrades

**The problem.** [Releases refused each other](releases-do-not-mix.md). In a study's run, one server that was upgraded 40 s after the ledgers stopped verdicts for 51 s, and 102 of 120 altered packets were never told (not our run). A fleet takes days.

**The rule: every node writes the cluster's edition, whatever its program.** `src/base/README.md` has the mechanism. A developer (a model) weighed the options below by reading, unless figures are given.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides a message's form? | The cluster, once | Each pair of nodes. But a log entry or a checkpoint has readers that its writer never meets, so nothing could go back. |
| Who raises the edition? | The operator | The leader, once all nodes can. The last server's reload would then end the chance of a roll-back unasked. |
| Where is a node's edition kept? | In its record, and only while it is ahead. It gets no news until that is right. | In heartbeats. A new leader has none, and a node that is down would be forgotten. Always storing it would cost a write for each node of a new fleet. |
| Who stamps a command? | The leader, which also refuses fields of another edition | The client, which may not have heard. To refuse at each replica is too late: two releases word the refusal differently, and answers are part of the state. |
| How is a field's edition known? | A table in one file | A protobuf option. Every generated header would include `descriptor.pb.h`. |
| How does a chain change edition? | With a new key | "As a path does", as the study had it. A new path ends the logs, and packets that are under way go unchecked. With a new key taps already give both names for a while. |
| When? | 500 chains twice a second, by the controller | All in the finishing command, which would rewrite 160,000 records in one entry |
| How is the next release played? | A second program, linked with one more file | An environment variable. A reload keeps its environment, so the runbook could not be followed, and the released program could be talked into it. |
| Its number | 1005 | 6. A real edition 6 would take a rehearsal's data for its own. |
| A roll-back that comes too late | `up` first asks the installed program, and stops nothing | Only to refuse at the start. The old taps would have stepped down by then, for nobody. |
| A restore | Keeps the backup's edition | The program's. Keeping it gives one way back after a finish. We tried that once, on one machine. |

**The race.** A ledger node may be rolled back and follow the log before its leader has heard so. The finish then succeeds. That replica stops before it saves the command, and goes on once it is upgraded again. The handshake alone would not do, since it has a connection already.

## What a rollout costs

`simulate --upgrade --only-leaders`, seeds 1 to 10, has 22 reloads, a finish and about four leader kills in 92 s of traffic. It told all of 4,565 deeds from the first, but covered only 98.2%. The first `bench upgrade` covered 88%, and one server's verdicts stood still for 8 s.

**We had guessed that mixing editions would be the cost. It was not; the reloads and the new key were.** Each ended a round whose MAC nobody carried. Worse, the guests' last shares died with the old process. A new verifier waits 3 s for a share's carrier, in case that is still replaying, and each reload of the server began that wait again.

| Step | Simulated coverage | `bench upgrade`, 20 s |
|---|---|---|
| At first | 98.2% | 88.2% on 8 cores |
| The last round leaves a share, which goes on to the next log or process | 99.2% | 90.2% on 4 cores, where starting processes also kept taggers from holding |
| A guest stops waiting once its next round is confirmed | Not timed by itself | 99.2% on 8 cores, with all 463 deeds told and readers behind for 0.7 s at most |

Each live figure is one run of seed 1, on a machine that others were loading, and the middle one had fewer cores. So they do not show what each step gained. The simulated figures count the traffic's last rounds, which nothing can carry; the test leaves those out.

With all of it, seeds 2 and 3 gave 99.06% and 99.76% on 8 cores, and told all of 437 and 471 deeds. Readers were behind for 1.0 and 0.7 s at most, and no verdict was wrong. So the margin is thin at one step a second.

We did not hand on the MAC that is being sent. That needs the sender's whole state, and across a new key a verifier that reads one MAC from two logs. A share is one number, and the verifier already takes it from any later round. So a carrier's own round is still lost if its MAC is under way. A reload now [waits for that to end](bugs/N7150-rollout-sometimes-under-99.md).

Injections inside a function that may drop were untold in the first runs, with and without a rollout (16 of 203 and 12 of 135). That is the 33 s in which a new witness only doubts them, so the bench now waits that out. Reloads do not begin it again.

`simulate --upgrade` adds the rollout to the usual storms. 300 seeds kept every promise.

## Golden files

To decode stored bytes and encode them again would miss two fields that change places in both directions. So each sample is made anew, from fixed inputs, and must give the same bytes. Taps get fixed frames and pulls, so no verifier's tuning moves them. Checkpoints come from a whole simulated chain, which does: expect false alarms there, since we found no fixed input that fills a core.
A handover's snapshot differed from run to run, by its types' padding. Only its size and its hash of the layout are kept.

They do not cover Raft's framing, the kernel programs' shared maps, backups or certificates. And no real second release has been mixed with this one yet.
