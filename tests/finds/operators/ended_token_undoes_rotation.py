"""H622. operations.md, Taking trust away: `rotate-operator-token` ends the old token, and exits 0 once all have
heard. "A node acts on such news as soon as it hears."

Trigger: two operators run it at once, each with a file of their own (up to 20 tries). Whichever comes second uses a
token that has ended, so only one may succeed. --control: one after the other."""

# Open: H622
# Shows: by timing
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, main


def scene(f):
    f.boot()
    for turn in range(1, 21):
        files = [f.root / f"{who}-{turn}.token" for who in ("ann", "bob")]
        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            codes = list(pool.map(lambda file: f.attempt("rotate-operator-token", file).returncode, files))
        works = [f.attempt("status", "--token-file", file).returncode == 0 for file in files]
        if works != [code == 0 for code in codes] or not any(works):
            return (
                True,
                (
                    f"expected one command to succeed, and its token to work; at try {turn} they exited {codes}, and"
                    f" their tokens work: {works}"
                ),
            )
        files[works.index(True)].replace(f.setup / "operator.token")
    return False, "expected one command to succeed, and its token to work; so it was at each of 20 tries"


main(scene)
