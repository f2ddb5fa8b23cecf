# H814: A Linux router with reject is accused of injecting each traceroute answer that carries an ICMP extension.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

With `icmp_errors_extension_mask`, Linux adds its interface to each "time exceeded". Each is an inject, despite `reject`. In files, an extension with MPLS labels is too. The script needs a kernel that has the setting.
Cause: `quotes_data` (permit/quotable.h) allows only zeros after a quote. Fix: end the quote at the length that RFC 4884 gives, and doubt or allow a well-formed extension.

**Fix.** The cause is as read. The quote ends at the length that RFC 4884 gives, or at 128 bytes for older routers, if a sound extension header follows. The quote is compared as before. The answer is then in doubt, since the extension holds the function's own bytes (N408).

**Cost.** Each such traceroute answer leaves a block unknown.

**Test.** `Errors.H814_*`, which fails without the fix. The script that first showed the bug passes, with and without `--control`.
