# Q3: A queue whose fence is lost counts as through after 50 ms (kLongestFence), so later frames can pass held ones with no warning; so can a frame handled just as Linux runs a spell's queue on another CPU (N7602, no-cpu-waits.md)

Status: open
Class: HARM

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. In clear_by_clock and is_barred send the fence again, and never take frames for through by the clock without noting a harm.

**Test.** None in this repository fails for it yet.
