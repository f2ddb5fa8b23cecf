# H822: An ICMP error that a NAT fails to translate back reads clean, though it never reaches the connection's sender.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

witness-guide.md, What cannot be checked: a packet that "Leaves as it entered, though its connection was translated in either direction" has unknown contents. Five "fragmentation needed" errors about a live connection leave
the NAT with its outer address, so the client never gets them. All is clean. Cause: `Interior::weigh` skips `fit_unchanged` if `left.quoted`. Proposed fix: look up the quoted connection, and doubt the error if that is translated.

**What we did.** An error that leaves as it came, and quotes a translated connection, is in doubt. It is no finding, since Linux passes errors that it finds invalid in that way.

**Test.** `BothWays.H822_*`. The script that first showed it passes.
