# V1327: An incident with 20 notes can never be acknowledged again.

Status: fixed
Class: OTHER

**Found by** a tester (a model), in a browser on the real programs at 144d76e4. The figures of how it showed are from that report.

**How it showed.** Even an acknowledgement with no note got a 409.

**Cause.** Each entry counted as a note.

**Fix.** Only entries with a text do, and the refusal says that one without a note will be taken. It takes edition 6.

**Cost.** There is still a limit, of 200 entries.

**Test.** `Acknowledgements.V1327_*`.
