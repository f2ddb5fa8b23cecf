# N4723: For half a minute after a new key, a migration's copies were a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with OVN. None of about 400 copies got the label `switched`.

**Cause.** The exits' copies are kept by the new key's connection tags, and the core goes on under the former key's.

**Rule.** A copy labels a finding of its connection by either tag.

**Test.** `Migration.N5305_AndUnder*` and `Copies.*/NewKey` check the whole case. The unit test of the pairing went with the code that it tested; a second model finds these less exact.
