# P17: An IPS's ICMP error with no quote was an `inject`, despite `reject`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with a stand-in that follows Suricata's source.

**Cause.** An error was tied to its packet only by the quote, and only if it went to the sender.

**Rule.** A dropped packet may get one answer to each end. An error with no quote, or one to the receiver, must come in the other end's name.

The trial patch had only the error to the sender, for three protocols, and only while the witness kept its copy. Suricata's `respond-reject-libnet11.c` (read) also sends to the receiver or both, for any protocol.
Its reset to a segment with no ACK counts one flag even if none is set, as in a null scan. All of these now pass. After the copy is given up, such an error is `unchecked_change`.

**Cost.** An error to the receiver may quote the blocked packet, so the receiver can read it. It does not get it as traffic.

**Test.** `Errors.P17_*`. `Errors.AQuoteMayEndBeforeThePorts` took an error to the receiver for its forgery, and now takes a stranger's.
