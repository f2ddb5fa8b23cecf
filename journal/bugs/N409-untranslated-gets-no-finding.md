# N409: a NAT that stops translating a live connection gets blocks of unknown contents, and no finding

Status: open

**Found by.** A reviewer (a model), in the tests that changed with N400 to N403.

**How it showed.** [N395](N395-nat-stops-translating-udp.md)'s test had asked for a finding, and now accepts a doubt. Promise T20 asks for a finding.

**Cause.** Linux's NAT passes the packets that it finds invalid untranslated, and after a restart the witness may have learned a translation from a lookalike. It cannot tell either from a deed.

**Fix.** N395's first fix gave the finding, and accused honest functions in both of those ways. A finding would need the witness to know which packets are surely valid, and which translations are sure. That was not tried.

**Test.** `Translations.Open_N409_ANatThatStopsTranslatingIsTold`.

**Cost.** None.
