# N5600: One run of a busy server with single packets, on an overloaded machine, had five wrong verdicts.

Status: open
Class: WRONG

**Found by.** A developer (a model), timing [the taps](../cheaper-taps.md) with `bench cluster --attach kernel --ledgers 1 --replicas 1 --seconds 8 --seed 7 --rate 60000 --servers 1 --trains-from 10000000`, on four cores of a machine with a load of 90.

**How it showed.** Only as `wrong_verdicts` of 5, with 99.3% timely coverage. The developer's script kept nothing else, so the class is a guess, and the lab may be at fault. The taps switched 900 times a second, against 600 in most runs.
The programs were 93e13118's, with the taps' quick paths and the tagger's sleep.

**Tried.** 52 other runs of those programs had none: 28 with the same command, and 24 at 45,000 packets a second, two at once.

**Cause.** Not known.

**Test.** None is possible yet.
