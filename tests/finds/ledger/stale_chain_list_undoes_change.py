"""H1106. `chain list --toml` prints settings from before a confirmed change, and applying the file undoes that change.

Promise (docs/api.md): "Every gateway gives the same answers". docs/operations.md: `chain list` "With `--toml`, prints a
file for `chain apply`". The brief's promise 6: "Stale data is never shown as current".

Trigger: the first gateway has just been cut off from the ledgers when `may_drop` is withdrawn through the second.
With --control it is not cut off.
"""

# Open: H1106
# Shows: by timing
import time

from harness import CONTROL, FRONT, FRONT2, LEDGERS, chain, main, say


def scene(f):
    f.nodes["gateway-2"] = dict(role="gateway", host=FRONT2)
    f.chains = chain(function=True, function_more="may_drop = true")
    f.boot()
    (f.root / "strict.toml").write_text(chain(function=True))

    def through(*hosts):
        return {
            "CHAINWITNESS_GATEWAY": ",".join(f"http://{host}:7602" for host in hosts),
            "CHAINWITNESS_TOKEN": f.token(),
        }

    if not CONTROL:
        f.cut(["gateway"], LEDGERS)
    time.sleep(0.6)  # For the answer to its last call.
    f.run("chain", "apply", "strict.toml", env=through(FRONT2))
    time.sleep(2)
    listed = f.run("chain", "list", "--toml", env=through(FRONT, FRONT2))
    assert "web" in listed.stdout
    (f.root / "listed.toml").write_text(listed.stdout)
    say(f.run("chain", "apply", "listed.toml", env=through(FRONT, FRONT2)).said)
    now = f.run("chain", "list", "--toml", env=through(FRONT2)).stdout

    def has(text):
        return "may_drop = true" in text

    return (
        has(listed.stdout),
        (
            f"expected no may_drop, 2 s after its withdrawal was confirmed; in the list: {has(listed.stdout)}, with the"
            f" warning {listed.stderr!r}; in the chain once that list is applied: {has(now)}"
        ),
    )


main(scene)
