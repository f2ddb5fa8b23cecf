# N5702: An honest function that translates and may drop is accused of packets that it lets go late, if its kernel witness has had trouble.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), with random stories for [N5100](N5100-count-forgets-what-a-function-blocked.md).

**How it showed.** A NAT blocks 5% of its packets, and lets some go, translated, within 28 s. Its witness misses up to 500 packets. It was told of 1 to 5 injections or changes in 7 of 48 runs.

**Causes,** traced with one story for each.

1. A core knows what a witness missed by its name at the tap above. A NAT changes that name, and the witness cannot tie the packet. So it was a forgery once the lapse's shadow had ended, which can be after 0.4 s.
2. An unseen packet may leave just after a copy has entered, and be tied to that. The copy then leaves with no entry, however much later. The core recalled it only as it had entered, and the witness only for 4 s.
   This needed no lapse: a witness's restart did it too, inline or not.

**Rule.** At a function that may drop and rewrites, a lapse's count lasts for as long as a packet may be held, and pays for exits that have no tie. A lapse with no count is like a restart.
While an unseen packet may be inside, each that passes is recalled by both its names, and again whenever a copy passes. A count has no such names, so once it may meet such a twin it tells only the exits that the witness lists as unentered.

**Cost.** For 33 s after a lapse of n packets, up to n of that function's forgeries read `late_or_injected`, and so does one replay of each packet that passed.
No less will do: an honest NAT that holds the missed packets leaves the same logs.

**Test.** `OldPackets.N5702_*`, and `LateNat.N5702_*` with the seven seeds. All failed before. The count's part has no test of its own.
