# H215: By marking a tunnel's outer header, a link turns the tenant's ECT(0) into ECT(1), and that reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** a switch sets ECT(1) in VXLAN's outer header. The tenant's ECT(0) packets arrive as ECT(1), and read `clean`.

**Cause.** A tap logged the inner packet's ECN, and ignored what the tunnel's end would make of the outer one.

**Fix.** It logs the mark that is passed on, by RFC 6040's table. A link with a declared queue may turn ECT into CE, in a tunnel or not. Any other change is a `modify`.

**Cost.** An underlay that marks outer headers as congested now needs a declared queue on that link, as a plain link does.

**Test.** `ReaderTest.H215_*`, and `Excuses.H215_*` in two suites. The tester's script passed on the real programs, with and without its trigger (one run each).
