# N313: if a verifier and a witness restart together, an untouched keepalive in the next, slow function can get an `inject`

Status: open

**Found by.** A reviewer (a model), with tests/live_check on `b89934c`: `--attach plain --seed 31204`.

**How it showed.** The IDS held every packet 0.6 s, and a keepalive came each second. The verifier was killed, and the firewall's witness 0.8 s later. The replay told a stray `inject` at the IDS
for the copy that had left it 2 s before the first kill.

**Cause.** Not traced. It has the form of [N229](N229-keepalive-that-leaves-as-the-next-enters.md) and [K17](K17-untouched-keepalive-accused.md).

**Fix.** `2419331` changed how streams are followed after blindness, and came after this run. Whether it mends this is not known.

**Test.** None of its own: a seed does not fix the machine's timing. `Keepalives.Open_N42_ADenseStreamIsNotAccusedAfterFaults` shows the same outcome.

**Cost.** None.
