# What passed a blind tap is known by name

A developer (a model) built this. The figures are from simulated time, and are our own runs.

**The problem.** A witness's restart is a gap with no bound, and two rules took that at its word. Any number of packets might have been lost in it, so any forged error was excused ([N8077](bugs/N8077-witness-restart-hides-forged-errors.md)). And none was known to be, so no drop in it paged ([Q11](bugs/Q11-doubted-deeds-page-nobody.md)).

**The rule.** Each packet that reaches a blind witness was logged by the tap above. It becomes overdue there, and is extra on a link below unless it was lost. So the core reports each overdue entry that a gap excuses (`Excuses::note_hidden`).

| Who listens | Keeps | Why |
|---|---|---|
| `BlindPasses`, for answers | Digests | An answer needs a loss of its own connection, and a flood's copy must not cancel that loss. |
| `GapBalance`, for suspicions | One count | A stray extra packet only masks a drop, and a count costs nothing at any rate. |

**Wrong guesses.**

- That the core's doubts would do. They include packets that are only on their way near the gap ([N8086](bugs/N8086-plain-restart-reads-suspect.md)), and have neither digests nor times.
- That the old rule was at least safe. A test of each tap against each link accused honest errors in 33 of its 80 stories before any change ([N9301](bugs/N9301-errors-about-a-stream-of-copies.md), [N9302](bugs/N9302-answers-shortfall-outlives-a-gap.md)).
- That the doubts of identical packets could stand for their losses. Beside a gap they become the gap's doubts, and 7 of 20 stories still failed. The core now reports those entries itself.

**Not chosen.** To tell such a packet as a `drop`, as for [a joiner](joiners-and-their-drops.md). A restart may be the whole machine's, and that awaits only 1,024 packets.

**How we tried it.** 200 random honest stories had up to 20,000 packets/s, one or two taps down for up to 6 s, late answers, slow functions, a NAT, and a move, a new key or a count.
One of them told one honest error of about 28,000 as an injection, with or without this rule. Its exit was down as the verifier restarted. That was not traced.
