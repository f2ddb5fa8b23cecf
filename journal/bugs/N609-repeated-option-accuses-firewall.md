# N609: a packet with one IPv4 option twice got a Linux firewall accused

Status: fixed

**Found by.** A tester (a model), on the real programs. It is a regression from the check of an answer's options.

**How it showed.** Linux filled in the first of two "record route" options, and answered "parameter problem". Each answer read `inject`.

**Cause.** An answer could have each kind of option once, however many the dropped packet had.

**Fix.** Each option of an answer needs one of the dropped packet's to itself.

**Test.** `tests/bugs/kernel/repeated_option_accuses_firewall.py`, `Errors.NorInIpOptionsThatAreNotItsToFillIn`.

**Cost.** None.
