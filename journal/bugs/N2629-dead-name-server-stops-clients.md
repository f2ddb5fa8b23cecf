# N2629: While the first of two name servers is down, no command reaches a gateway by its name, and nobody can sign in.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** The brief: "A fault may cost time or coverage". The first server in resolv.conf is silent, and the system's resolver still answers, from the second.
`incidents` exits 2 with "Resolving timed out", `observe --follow` prints no verdict, and each sign-in gets 503. 5 of 5 runs; the control passed. N2383 is the same fault for push.

**Cause.** Only read. The resolver waits 5 s for the first server. The look-up counts towards `kConnectLimit` (net/http_client.cc, 2 s) and `kRequestMs` (gateway/sign_in/fetcher.cc, 4 s), and each try begins anew.

**What closed it.** A command looks names up itself. It tries the other gateways after 2 s, and then waits up to 11 s more for the slow ones. A gateway's 4 s for a provider count from the end of the look-up.

**Test.** `tests/bugs/clients/dead_name_server_stops_clients.py`. We saw it fail without the fix.
