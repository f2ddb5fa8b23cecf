"""H1107 (U24). A backup file is enough to sign in to the live cluster as a tenant's admin, for any length of time.

Promise (docs/keys.md): a user gets a scope "for 8 hours", and a key lasts "no longer than the key that makes it". For a
leaked backup the page says: "replace the secret and give `sign-in set` again".

Trigger: a session of ten years is made with the key in this cluster's own backup. It makes an admin key, and the tenant
then does as the page says. With --control the session comes from the identity provider.
"""

# Open: H1107
# Shows: by timing
import hashlib
import re

import time

from harness import CONTROL, Provider, ask, main


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def sessions_from(backup):
    """proto/keys.proto: SignIn.session_key is field 7, and a Session has a tenant, a user, a scope and an expiry."""
    for key in re.findall(rb"(?=\x3a\x20(.{32}))", backup, re.DOTALL):
        for scope in range(5):
            session = (
                b"\x0a\x01a\x12\x03ann\x18" + varint(scope) + b"\x20" + varint(time.time_ns() + 3650 * 86400 * 10**9)
            )
            yield "cws_" + hashlib.blake2b(session, key=key, digest_size=32).hexdigest() + session.hex()


def body(c):
    token, provider = c.add_tenant("a"), Provider(c)
    c.run("push", "allow", "a", "127.0.0.0/8")
    provider.set_for(token, "admin:sub=ann")
    status, honest = provider.sign_in("a")
    assert status == 200 and ask(honest["token"], "GET", "/v1/audit")[0] == 200
    c.run("backup", c.path("monday.cwb"))
    sessions = [honest["token"]] if CONTROL else sessions_from(open(c.path("monday.cwb"), "rb").read())
    answers = [
        ask(session, "POST", "/v1/keys", {"name": "heir", "scope": "admin", "expires": "3000d"}) for session in sessions
    ]
    made = [answer["tokens"][0]["token"] for status, answer in answers if status == 200]
    provider.set_for(token, "admin:sub=ann")
    alive = [key for key in made if ask(key, "GET", "/v1/audit")[0] == 200]
    return (
        made,
        (
            f"expected no session that lasts over 8 hours; sessions made {len(made)} admin key(s) of 3,000 days, and"
            f" {len(alive)} outlived `sign-in set`"
        ),
    )


main(body)
