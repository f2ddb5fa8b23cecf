# V1109: In a minute of `bench overload`, quiet tenants keep 26 to 29% of their timely coverage, and 1.8 million packets have no verdict when the run ends

Status: open
Class: LATE

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

It is also known as K56.

**Test.** None in this repository fails for it yet.
