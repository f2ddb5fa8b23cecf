# H621: Nodes whose host name has only an IPv6 address listen on IPv4 alone, so the cluster never forms.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** settings.md: `listen` is by default "all addresses".
- **What happens:** nodes bind 0.0.0.0, and the cluster never forms. With `listen` set to the IPv6 address it works.
- **Cause:** `make_node` (src/setup/settings.cc) chooses the family by a colon in `host`.
- **Runs:** 3 of 3. 207f277 has it.
- **Fix:** listen on both families for a name, or say so in the manual.

**It stayed open for a time.** No fix was built. Looking the name up at the start could keep a tap from forwarding within a second. Listening on `::` for every name is the clean way, but puts every named tap's IPv4 packets through an IPv6 socket, which needs its own tests, also on a kernel without IPv6. Until then, set `listen = "::"`.

**What closed it.** A node that would bind all of IPv4 looks its name up first, and binds `::` if there is only IPv6. A tap waits 0.3 s for that. Binding `::` for every name would have made taps send to the IPv6 address of any function that has both.

**Test.** `tests/bugs/operator/ipv6_only_name_never_joins.py`. We saw it fail without the fix.
