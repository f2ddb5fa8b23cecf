"""H818: `tag` silently cuts the end off frames that are longer than the snap length in their pcap file's header.

captures.md: `--out` has "all its frames, byte for byte and in order. Only the times change." Trigger: the header
says 1500 and the file holds whole frames of 1514 bytes, as some libraries write. Control: it says 65535. """

# Open: H818
import struct

from files import CONTROL, Packet, main, noise, paced, read_pcap, run, write_pcap


def check():
    write_pcap("in", paced(Packet(ident=n + 1, data=noise(n, 1472)) for n in range(300)))
    with open("in", "r+b") as file:
        file.seek(16)
        file.write(struct.pack("<I", 65535 if CONTROL else 1500))
    done = run("tag", "in", "--key", "key", "--out", "tagged", "--manifest", "manifest")
    if done.returncode == 2 and "snap" in done.stderr:
        return False, "the file was refused: " + done.stderr.strip()
    assert done.returncode == 0, done.stderr
    given, written = ([frame for _, frame in read_pcap(name)] for name in ("in", "tagged"))
    return (
        written != given,
        (
            f"expected 300 frames of 1514 bytes; got {len(written)} of {set(map(len, written))}, and the message"
            f" {done.stderr!r}"
        ),
    )


main(check)
