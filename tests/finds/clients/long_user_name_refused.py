"""H712. A user whose subject or verified address has over 64 bytes cannot sign in, though a grant names their
group.

Promise (keys.md): "Each gets the greatest scope that a claim of their ID token is granted". OpenID Connect Core,
section 2, allows a subject of 255 characters. Trigger: a subject of 90 characters, and an address of 70. Control:
both of 40. """

# Open: H712
# Shows: by timing
from harness import CONTROL, Provider, main


def body(cluster):
    token = cluster.tenant_with_traffic()
    provider = Provider(cluster)
    provider.set_for(token, "read:groups=network")
    answers = [
        provider.sign_in("a", groups=["network"], sub="s" * (40 if CONTROL else 90)),
        provider.sign_in(
            "a",
            groups=["network"],
            email_verified=True,
            email="@research.example.com".rjust(40 if CONTROL else 70, "m"),
        ),
    ]
    return (
        any(status != 200 for status, _ in answers),
        f"expected two sessions; got {[(status, answer.get('error')) for status, answer in answers]}",
    )


main(body)
