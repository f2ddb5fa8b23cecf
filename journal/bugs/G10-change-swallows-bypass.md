# G10: a change of settings swallows the tampering just before it

Status: fixed

Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** All traffic went round a function for 1 to 3 s, and then the key was rotated. There was no finding.

**Cause.** Each tap threw its log away as it got new settings, and the verifier its undecided packets.

**Fix.** [new-keys.md](../new-keys.md): old logs are read to their ends, and a new key does not even end the count.

**Test.** `Changes.G10_NoneSwallowsABypassThatCameBeforeIt`, with a new key and with a new permission.
