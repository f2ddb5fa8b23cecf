"""N1051: a function with no permission adds 60 bytes after one IP packet, and its block reads clean.

Control: the link after it does so. """

# Open: N1051
from files import CONTROL, background, hop, main, noise, tag, verify


def append(number, packet):
    return bytes(packet) + noise("trailer", 60 * (number == 150))


def check():
    before = hop(tag(background(4)))
    after = hop(before) if CONTROL else hop(before, append)
    got = verify(hop(after, append) if CONTROL else hop(after), fw=(before, after))
    assert got.code != 2, got
    return got.vouches(150), f"expected that packet's block tampered or unknown; it is {got.word(150)}: {got}"


main(check)
