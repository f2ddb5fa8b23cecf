"""H617. install.md, One machine: "If one cannot start, `up` says why and keeps the others running."

Trigger: another program has the tagger's UDP port, and `up` runs the taps in one process, as it does by default.
--control: --separate-taps."""

# Open: H617
# Shows: by timing
import socket

from harness import CONTROL, main, wait


def scene(f):
    f.run("init", "--data-dir", f.setup)
    other = socket.socket(type=socket.SOCK_DGRAM)
    other.bind(("127.0.0.1", 7100))
    f.spawn("up", "up", "--data-dir", f.setup, *(["--separate-taps"] if CONTROL else []))
    told = wait(lambda: "in use" in f.log("up"), 25)
    return (
        not told,
        (
            "expected `up` to say that port 7100 is in use; it said:"
            f" {(f.log('up').splitlines() or ['nothing'])[-1][-170:]}"
        ),
    )


main(scene)
