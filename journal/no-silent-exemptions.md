# No frame or byte is exempt in silence

## The problem

Three things passed with no trace. No tap logged the links' own frames (K8). A function could add bytes after the IP packet (N1051). And a function's own ARP was no finding unless it left the
exit, which the verifier tracked in a table that sometimes missed one (F47).

## Link talk

Logging these frames had been tried: two snooping bridges gave 3 `inject` and 1 `drop` in 8 s (an earlier run, not ours). The same frame is honest or not by its motive alone, so this takes a permission.

- **The links have it by default,** since ordinary bridges must not read as tampering. `link_talk = false` takes it away, and then the frames are packets like any others.
- **With it they are counted, not digested.** A digest would decide nothing, and would put a run in every idle chain's log each time that spanning tree speaks. The count rides on the point's next run,
  for 2 bytes, and goes to the next block's verdict. On an idle chain only the metric shows it.
- **A frame counts at each point.** We first meant to show the largest count of any point. One bridge's steady talk would then hide a forged frame at another.
- **A function needs `link_talk` in `allow`** to send its own. Without, the frame is an injection where it appears, so nothing has to be remembered until the exit. The witness tells its own from those that entered by a
  table of the last 33 s.

## Trailers

| Option | Verdict |
|---|---|
| Put the trailer in the digest | Every router takes trailers off, so a sender with dirty padding would have the chain accused. |
| Give it bits of its own in the envelope | The core compares for equality, and removing must be free. |
| **Hash it into the envelope for links, and let the witness check its function** | Chosen. It costs nothing for a frame with no trailer. |

The witness keeps a hash of each trailer that enters, with its packet's data, for 33 s. One that leaves and is not among them is counted if the function has `trailer`. Otherwise the frame does not pass for its packet,
and reads `modify`, explained by `trailer`. Past 65,536 trailers in that time a miss is unknown, and not accused.

Zeros that pad a frame to Ethernet's least size are no trailer, since any cable adds them. Other bytes there are covered. So a link that strips dirty padding, as a bridge with netfilter may, now reads `modify`. We chose that over
18 free bytes in every small packet.

Capture files still allow any trailer.
