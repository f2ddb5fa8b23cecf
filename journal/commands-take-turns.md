# Commands take turns

**The problem.** A change that had got a 503 was applied ten seconds later, over confirmed ones, and erased every verdict (H1104). A withdrawn key made its own
successor (H702). A command carried nothing by which group 0 could tell that it was late. A developer (a model) weighed these, and built only the last.

| Option | |
|---|---|
| Reset a lost link, so that the kernel drops its bytes | They may already be in a switch, or in a paused leader's socket. |
| A deadline | It needs two clocks to agree. And a gateway that is killed fails its client at once, seconds before any deadline. |
| The revision that the gateway knew, refused if anything has changed since | Of N changes at once, one wins each round. A tenant's flood would starve the operator. |
| The same for each record | A confirmed command that changed nothing, such as the removal of a chain that is not there, must bar a late one too, and has no record. A leaked key could still starve its own withdrawal. |
| Numbered tickets, refused once a later one has been used | A far gateway always loses to a near one. |
| **Numbered turns, logged in their order** | Chosen. |

The leader gives turns from memory, and holds a command until the turns before it are used or half a second old. A turn counts once, and only in its own term.
Entries of an earlier term that commit at all come before any of a later one. So if B was begun after A's client gave up, B's turn is later, and A comes first or never.
Time only decides how long the queue waits. Nothing is stored, and a command that misses its turn takes another while its client waits.

**A wrong guess.** We first thought that turns were enough. But a paused gateway reads a request long after its client has gone, and would take a fresh turn for it. So the gateway looks
whether the client is still there after the turn has come. By then it has read the end of the connection. A proxy that keeps its own connection open after its client has gone defeats that check.

**At most once.** Group 0 remembers 4,096 answers. A second sending names the count of answers at its first turn, and is refused if any since has been forgotten.
The first sending does not, or a flood of 4,096 commands could have the operator's refused.

**Credentials** are checked again by the state machine, by their hash. That comes after the look for a repeat, so a rotation of the operator's token can be sent twice.

**Left alone.** Registrations, starts and pulses take no turns. A fleet's start has tens of thousands at once, on a leader that may be slower than half a second.
