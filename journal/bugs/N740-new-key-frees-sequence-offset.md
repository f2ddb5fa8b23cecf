# N740: after a new key, a function could change or end its shift of a stream and read clean, if the peer spoke first

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function with `normalize` shifted a client's sequence numbers. The chain got a new key while the connection rested, and the server spoke first.
The client's segments then left with another offset, or with none, and their blocks were clean.

**Cause.** The fix of [N631](N631-new-key-frees-nat.md) asked the earlier settings' translations only while neither direction had been seen under the new ones.

**Fix.** Each direction is held to its earlier offsets until it has been seen itself. A segment that goes against them is in doubt. A SYN or a reset is free, as before.

**Test.** `tests/bugs/verdicts/new_key_frees_sequence_offset.py` and `Translations.NewSettingsDoNotFreeAnOffsetThoughThePeerSpeaksFirst`. `ASynAfterNewSettingsMayHaveAnotherOffset` guards honest use.

**Cost.** For 110 s after a change, up to three more lookups for each TCP segment that is changed. They were not measured.
