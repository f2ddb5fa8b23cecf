# P19: A firewall's "packet too big" about IPv6 fragments was an `inject`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with Linux's stateful firewall.

**Cause.** The error quotes the datagram that the firewall joined. That has no fragment id, and its data runs on past the first fragment.

**Rule.** A quote may run on into its datagram's next fragments, and an IPv6 quote may lack the id. All quoted data must still match.

**Test.** `Errors.P19_OneMayQuoteADatagramThatTheFunctionJoined`.
