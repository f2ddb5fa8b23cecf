"""H608. operations.md: "`rotate-operator-token FILE`: Writes a new operator's token to a new file, then switches to
it." A command that says "the operator's token is now the one in FILE" must leave a token there that works.

Trigger: the command is run twice at once, with the same FILE (up to 40 tries). --control: one after the other."""

# Open: H608
# Shows: by timing
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, main


def scene(f):
    f.boot()
    new, old = f.root / "new.token", f.setup / "operator.token"

    def works(file):
        return f.attempt("status", "--token-file", file).returncode == 0

    for turn in range(1, 41):
        with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            both = list(pool.map(lambda _: f.attempt("rotate-operator-token", new), range(2)))
        if works(new):
            new.replace(old)
        elif works(old) and not any(done.returncode == 0 for done in both):
            new.unlink(missing_ok=True)
        else:
            return (
                True,
                (
                    f"expected the file's token to work; at try {turn} it does not, and the old one works:"
                    f" {works(old)}. The commands gave {both[0].told} and {both[1].told}"
                ),
            )
    return False, "expected the file's token to work, and it did at each of 40 tries"


main(scene)
