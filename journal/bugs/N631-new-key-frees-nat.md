# N631: at a change of settings a NAT could stop translating a connection, or redirect it, and read clean

Status: fixed

**Found by.** A developer (a model), while fixing [N607](N607-shifting-nat-leaks-acks.md).

**How it showed.** A NAT let a connection's packets out untranslated from just after a new key on. Their blocks were clean, against promise T20.

**Cause.** Each change of settings began with no translations.

**Fix.** The witness keeps those of its last eight settings for 110 s, if the function may change the same things. A packet of a connection that the new settings have not seen is in doubt if it goes against them.
It is not accused, since a SYN may have been inside at the change. A restart still loses them, as it does all that a witness knows.

**Test.** `tests/bugs/verdicts/shifting_nat_leaks_acks_clean.py --at-once` and `Translations.NewSettingsDoNotFreeANatToStopOrToRedirect`.

**Cost.** Those tables' memory, and a look in each for a new connection that does not begin with a SYN. Replacing a NAT under traffic gives blocks of unknown contents, where it gave none.
