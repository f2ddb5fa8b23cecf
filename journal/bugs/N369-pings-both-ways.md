# N369: pings in both directions with one id got a stock NAT accused

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A server pinged a masqueraded client, which pinged it too, both with id 1. Each of the client's requests read `modify`.

**Cause.** An echo's id stood for both ports. So a host's requests and its replies were one connection, with two translations.

**Fix.** The id stands for the port of the host that asks. With an id of 0 the two are still one connection.

**Test.** `Translations.APingAndTheAnswerToAnotherWithItsIdAreTwoConnections`.

**Cost.** None.
