# H1107: A backup file is enough to make a ten-year admin session on the live cluster, and its keys outlive the manual's remedy (U24).

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** keys.md: a scope "for 8 hours"; if a backup leaks, "replace the secret and give `sign-in set` again."
- **What happens.** A session of ten years, made from the backup, is accepted. It makes an admin key of 3,000 days, which works after `sign-in set`. The manual admits the secret, but its remedy is not enough.
- **Cause.** The backup has `SignIn.session_key`, and `Directory::authenticate` does not bound an expiry.
- **Runs.** 3 of 3. **Fix.** Leave sign-in out of backups, since a restore drops it anyway, and refuse an expiry over 8 hours away.

**Test.** `tests/finds/clients/backup_signs_in_as_admin.py`, which is expected to fail.
