# N384: a function could send its own bytes in an answer's extension headers

Status: fixed

**Found by.** A tester (a model) gave the lead, and a developer (a model) reproduced it.

**How it showed.** A firewall with `reject` put 196 bytes in a destination option of its "port unreachable". The client took it, and no block had a finding.

**Cause.** Nothing looked at the IP options or extension headers of a reset, an error or its quote.

**Fix.** Neither an answer nor its quote may have more bytes of them than the dropped packet had. Their contents are not compared, since Linux
echoes a recorded route and a timestamp with new entries. So an answer to a packet that had some can still carry twice that many bytes. TCP options
in a reset or a quote, at most 40 bytes, are not compared either.

**Test.** `tests/bugs/kernel/answer_carries_extension_header.py` and `Errors.AnAnswerHasNoMoreExtensionHeadersThanThePacket`.

**Cost.** A function that adds IP options of its own to its answers is accused.
