# N1811: Under overload, an injection can leave its block

Status: open
Class: OTHER

**Found by.** A developer (a model), with `bench failover --runs kill --seconds 20 --disturb-after 10` on a loaded machine.

**How it showed.** 26 verdicts differed from the reference run's, and the bench printed ten. Two blocks went from `tampered` to `clean`, six stayed `tampered` but differed, and two were new `tampered` strays of the same chain.

**Shown.** We ran the same seed again and printed its findings. Flow 15006, block 11 has only an `inject`. The other was flow 34231, block 13: flow numbers shift a little between recordings, and block 13 of flow 34232 has only an `inject`.
The lab injects by adding an altered copy and passing the original. So those blocks' own packets were unharmed, and promise 3 allows `clean`. Promise 4 holds if the injections were told.

**Not shown.** That the two strays are those injections; only their number and chain fit. What the other 16 were, or how the six differed. Whether the kill or the overload is the cause.
The second run could not settle it, since its reference lost blocks to overload too. If an injection went untold, or a harmed block read clean, the class is WRONG.

**Likely cause, by reading.** `Teller` clears `beside` when a half has a rival, and `Attribution::home_of` then makes a stray of a lone injection that has an `or` list.

**Test.** None can be written yet. It showed once, as a difference between two real runs of a million packets/s that both depend on the machine's speed, and no broken promise is known.
The likely cause is no fault: the manual says that an injection just after a tap's own losses is a stray. A test would have to assert something that is not promised. What is open is the 16 verdicts that nobody saw.
