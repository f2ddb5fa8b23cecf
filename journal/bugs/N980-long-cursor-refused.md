# N980: a reader with incidents in over 430 groups cannot resume

Status: fixed

**Found by.** A developer (a model) showed it on the real programs, from another model's lead.

**How it showed.** A tenant had a chain on each of 450 servers, and so in each of 450 groups. `incidents --cursor-file` saved a cursor of 16,997 bytes.
The next run ended with "the headers pass the limit of 16384 bytes". The operator's token reads every group, so it needs no such tenant.

**Cause.** A cursor takes up to 59 bytes for each group, and a cluster may have 1,024. A request's head could have 16 KiB.

**Fix.** It may have 64 KiB, which holds the longest cursor. What a client may send ahead of an answer stays at 64 KiB. The limit cannot simply go higher,
since Boost.Beast throws at a field that long.

**Test.** `tests/bugs/clients/long_cursor_refused.py` writes a cursor of the greatest length. `many_servers_cursor_refused.py` beside it is the first case,
which starts 450 exits and is not run in CI. A first try put all the chains on one server and showed nothing, since a server's chains share a group.

**Cost.** An unfinished request may hold 64 KiB. A request with both `cursor` and `before`, as from `incidents --cursor C --last N`, can still pass the
limit above some 850 groups. It is refused with that cause, and works without `--last`.
