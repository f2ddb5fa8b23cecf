# V1307: A new kernel chain begins with "Settings changed", and ranks as having gaps

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Add a kernel chain, and change nothing.
Expected: No warning.
Got: "Settings changed. Packets that were under way … could not be checked", in a block of 0 packets. The chain ranks as "Gaps".

**Test.** None in this repository fails for it yet.
