# K23: overloaded inline taps once gave a false `tampered`, and told real losses in a later block

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `bench cluster --seconds 10 --attach inline --placement together --trains-from 0 --rate 1600000 --servers 3 --seed 7330`, on 32 cores.

**Cause.** Not traced. A mend for the second part has a test.

**Tried again** by a reviewer (a model), with that command on `beb3ba9`. There was no violation, but that shows nothing: on three cores the lab offered only 46,592 packets/s, and no
tap lost a packet. So the taps alone were overloaded: `lab/overload.py pause 's1-(tagger|firewall|ids|dpi|exit)' --attach inline --rate 100000 --servers 1 --tamper 0.001`, on `b89934c`.
They lost 111,850 packets, and of 1,039 deeds 1,002 were told rightly and 37 excused, with no violation. That is one run, and an overload of another shape.

**Test.** None can be made to fail every time: the cause is unknown, and the run needs about 30 idle cores.

**Cost.** None.
