# V705: For a chain on 64 servers, the provider's syslog message is over 8 KB though `shortened`, and rsyslog cuts its JSON

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 3 of 3.

**V705** (P5). `syslog_frame` drops `findings` and notes, but not `taps`, which lists each instance of a stage. `tenant` comes after it, and so is cut off. It had 8,466 bytes with host names of 33 characters, and 7,910 without `mac own`. *Fix:* drop or cut `taps` too, and test the size again.

**Test.** None in this repository fails for it yet.
