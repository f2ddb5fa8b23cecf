# N772: In capture files, a link that sends an eighth or more of the connections to a stranger reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model). The last release has it too.

**How it showed.** A router has one next hop for 100 connections to 10 hosts, and sends four of them to another. Their blocks are clean. With three they are unknown. The bytes that the digest covers were compared, and are whole.

**Cause.** Four hosts that are split over two receivers count as a link that spreads connections, and any choice that it makes twice is then usual.

**Fix.** The first proof of a limit [did not hold](../test-reviews.md#limits-of-capture-files): there was a cautious answer, and the product did not give it. A path must now have a quarter of an even share of the connections, or of
the pairs of hosts if it has those pairs whole. On a link that is seen to split hosts it may also fall short by chance, up to four standard deviations. The four connections are unknown.

**Test.** `tests/bugs/captures/few_diverted_connections_clean.py`. `uneven_paths_not_clean.py` has the router that spreads by pairs, for which [N683](N683-odd-receiver-for-a-connection.md) had made the old rule.

**Cost.** An honest router that spreads 96 to 4 is not clean either: [N778](N778-uneven-paths-not-clean.md). One more table, of at most 32 MiB.

**What is left is a limit,** and there the proof holds. A router that spreads connections over two next hops by a hash, and a link that sends the same connections to a stranger, write the same files: the receiver's link address is all that differs from
the entry, and nothing in a capture says whose that is. To doubt an even spread is to doubt every ordinary multipath router. The bytes were compared and are whole, and the packets did reach the next capture.
`verify` names the habit (`not judged: ... packets have another receiver on the link`), and the manual states the threshold.

**Reopened.** This entry was "in capture files, four connections that a link sends to a strange receiver read clean", with the status "limit". A model that reviewed 27175e74 found this left, in its own words and figures: In capture files, a link that sends an eighth or more of the connections to a stranger reads clean. **Should answer unknown** for a second receiver, unless the user names it. The title is stale: its four connections are now unknown (D31).

**Second fix.** A new receiver needs no name only if nearly all of the packets go to it, or if each host has its own (`captures/receivers.h`). Any other is unknown until the user names it with `--receiver`. To ask only that a host's packets keep together was not enough: with one connection a host, a stranger gets whole hosts. So a receiver of over four IP addresses counts as a next hop.

**Cost.** A router with two next hops exits 3 until they are named. Named, even [N778](N778-uneven-paths-not-clean.md)'s is clean. Three tests that asked for the old answer now name them.

**Test.** `Around.N772_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.

**Since.** [N2709](N2709-named-receiver-lets-stranger-pass.md) narrowed the rule for hosts.
