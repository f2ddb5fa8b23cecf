# Q56: The checkers keep wide excuses: any blindness once a chain has lost a function, a gap as long as the product says, any label, totals by link for a counted chain, and one loss told at two hops of a spread chain (U46, N5201, N7300, N5400)

Status: open
Class: TEST

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Take each excuse's end from the true lapse, ask whether a `switched` label was earned, and match a counted chain's deeds one by one.

**Test.** None in this repository fails for it yet.
