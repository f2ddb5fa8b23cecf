# N8150: A short queue on the exit's own interface can lose packets to the holds for ever, and all reads clean.

Status: open
Class: HARM

**Found by.** The developer (a model) who wrote [V302](V302-loss-behind-the-exit.md)'s proof left it out. A second model, which checked that proof, asked for this entry.

**How it showed.** It has not been run. V302's shaper, one hop further on, lost 841 datagrams in 30 s. A guest's inbound limit is usually a qdisc on its own port, which is the exit's `tx` point.

**Cause,** by reading. The exit logs a packet before that qdisc has it, and holds are shortened only for packets that are missing between taps. V302's proof needs a queue that no node can see, and the exit can see this one.

**What was tried.** Nothing. The exit could report that qdisc's length or its drops, and the tagger could fit its spells to them. That needs a new message between nodes.

**Test.** None yet. `tests/bugs/plane/loss_behind_the_exit_never_ends.py` has the traffic, but its shaper is one hop behind the exit.
