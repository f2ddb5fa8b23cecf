# H822: An ICMP error that a NAT fails to translate back reads clean, though it never reaches the connection's sender.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

witness-guide.md, What cannot be checked: a packet that "Leaves as it entered, though its connection was translated in either direction" has unknown contents. Five "fragmentation needed" errors about a live connection leave
the NAT with its outer address, so the client never gets them. All is clean. Cause: `Interior::weigh` skips `fit_unchanged` if `left.quoted`. Fix: look up the quoted connection, and doubt the error if that is translated.

**Test.** `tests/finds/field/untranslated_error_reads_clean.py`, which is expected to fail.
