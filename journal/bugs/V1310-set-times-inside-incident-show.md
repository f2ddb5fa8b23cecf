# V1310: Set times inside an incident show harm that was outside them

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Alter a packet at second 24 and one at 54. Set the times to 35 and 45.
Expected: No harm in that time.
Got: A red "Up to 2 packets altered", "most recently" at 54.

**Test.** None in this repository fails for it yet.
