# N373: in capture files, a function was accused too when the link before it left one checksum unfinished

Status: fixed

**Found by.** A developer (a model), on the real programs, while following a lead of N345.

**How it showed.** The entry was captured before the sender's card, and the other captures after it. One packet that stayed unfinished was `inject` on the first link, and `drop` and `reroute` at the function.

**Cause.** The first capture took it for altered. The later ones only doubted it, since a function may finish some checksums and not others, so the packet seemed to come back.

**Fix.** If the capture just after the link has nearly all of that sender's checksums finished, every later one judges as that does. It is one `modify` on that link.

**Test.** `tests/bugs/captures/function_blamed_for_links_checksum.py`.

**Cost.** None.
