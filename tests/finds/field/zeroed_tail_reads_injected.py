"""H817: a pcap file that ends in zeros, as a file may after a crash, reads as hundreds of injected packets.

promises.md, promise 4: "Tampered is proven". captures.md: a damaged file is exit code 2, and a cut-off one is read
as far as its last whole frame.
Trigger: 4096 zero bytes follow the exit capture's last frame. Control: none do.
"""

# Open: H817
from files import CONTROL, background, hop, main, tag, verify, write_pcap


def check():
    write_pcap("exit", hop(tag(background(20))))
    with open("exit", "ab") as out:
        out.write(bytes(0 if CONTROL else 4096))
    got = verify("exit")
    return got.code not in (0, 2, 3), f"expected no finding, or a refusal of the file; got {got}"


main(check)
