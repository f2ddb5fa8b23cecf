# N382: a stateless NAT was accused of each ICMP error

Status: fixed

**Found by.** A tester (a model).

**How it showed.** Through nftables' `ip daddr set` and `ip saddr set`, a server's "port unreachable" read `modify`, and the NAT's own "time exceeded" read `inject`.

**Cause.** Such a NAT leaves a quote as it is, and the witness wanted it translated. Its own error quotes the packet after translation, and the witness
wanted it as it entered.

**Fix.** An error whose quote is unchanged must get the addresses of the quoted connection's answers. If that connection is unknown, any translation
is allowed, as it was for an error with a translated quote. A function with `nat` and `reject` may quote a dropped packet with another receiver, if that
fits the connection's translation so far. The error must still go to the packet's sender.

Two cases still read as tampering, on purpose. An error that the NAT sends to a translated sender's outer address does not go to the sender. And
no connection shows how a third host's address should be translated in that host's error.

**Test.** `tests/bugs/kernel/stateless_nat_accused.py`, with and without `--ttl`, `Errors.AStatelessNatTranslatesOnlyTheOuterAddresses` and
`Errors.AStatelessNatQuotesWhatItHasTranslated`.

**Cost.** One more index of held packets, made when an error first needs it. A NAT may now leave a quote untranslated, so that its receiver ignores the error.

**A race in its script.** On a loaded machine it had 8 or 9 `modify` findings. The server closed its port after 7 s, while the slowed client was still sending. Those datagrams go to the server's own address, and the NAT gave their errors the public one,
so the findings were true. Closing the port after 3 s gave 10 on demand. It now stays open.
