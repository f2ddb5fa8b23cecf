# K108: the live checker raises false alarms, and keeps no record of the lab's deeds to trace them by

Status: open

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** For packets that passed a full tagger's ring, the lab's own injections, packets over 10 s old, and a shared tag across a new key.

**Judgement.** The first was confirmed, and is mended (K6). The last has a cause: of two connections that share a tag, one gets another number at a new key. The
others were not tried.

**Test.** `ConnectionIds.Open_K108_ConnectionsThatSharedATagKeepTheirNumbersOverANewKey`.
