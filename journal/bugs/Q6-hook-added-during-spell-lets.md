# Q6: A hook that is added during a spell lets later frames overtake the held ones at `rx`

Status: open
Class: HARM

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** It is only a limit in holding.md, with no entry or proof (K83's price).

**Plan,** which is untried. In must_pass at `rx`, flush the spell and make the frame wait for its fence by a way that meets the new hook, or else distrust the chain and count it.

**Test.** None in this repository fails for it yet.
