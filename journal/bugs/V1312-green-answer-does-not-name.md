# V1312: A green answer does not name the selector, and smaller faults of the chain view

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Alter all UDP on a chain with `select = ["tcp"]`. Have 152 `switched` drops. Filter by name, and go back to "All chains".
Expected: That the answer names the selector; a marked hop; the filter.
Got: A green "No packet was dropped, altered…"; no hop is marked; the filter is gone. On a phone, blocks are also 4 to 10 px wide and keep moving.

**Test.** None in this repository fails for it yet.
