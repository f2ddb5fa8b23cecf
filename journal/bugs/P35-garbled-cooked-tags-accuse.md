# P35: A cooked capture whose VLAN tags libpcap garbled gave an `inject` for each honest packet.

Status: fixed
Class: WRONG

**Found by.** A reviewer (a model) of ee3e5331, who left no script.

**How it showed.** libpcap's issues 164, 717 and 1105 describe the garbling: with `-i any`, it puts the tag that Linux took off back into the sender's address, or leaves half of an inner tag.
We made three such forms in both cooked versions. Our first guess, that a garbled capture is simply accused, was wrong: ee3e5331 refuses it if a quarter of its frames are garbled.
It accuses in two cases. With under 8 garbled frames each is a `drop` and an `inject`. And on a real trunk each packet is captured twice, garbled on the parent and sound on the VLAN's interface: 1,000 `inject` for 1,000 packets.

**Cause.** The refusal came from `Survey::form_beyond`, which asks whether the other capture has something in the odd frames' place. Beside their sound twins they seem to be added.

**Rule.** `verify` refuses a cooked capture with any frame whose packet lies a tag or two from where its header says, and names the cause (`captures/garbled_tags.h`).

**What lost.** Mending the frames gives the clean file's result for honest traffic. But a link can write the same bytes, and so make a packet that no host takes read clean. Skipping the garbled twin hides an injection likewise.

**Cost.** A link can have a cooked capture refused by adding one such frame. That vouches for nothing, and a capture on one interface is not affected.

**Test.** `tests/bugs/captures/garbled_cooked_tags.py`. All 36 cases fail on ee3e5331, 18 of the doubled and 8 of the others by an accusation.
