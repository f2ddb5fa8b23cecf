# Q55: Loosened and unreviewed (2a2a3abd): in check_guests.py a `modify` that already tells a real change can also excuse an untold injection or drop

Status: open
Class: TEST

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Excuse half a change only by the `modify` finding that was assigned to its other half.

**Test.** None in this repository fails for it yet.
