# G36: in capture files of a resolver with identical retries, untouched blocks are not clean

Status: fixed

**Found by.** A tester (a model), whose captures we did not have. We made twenty: a query is sent up to three times, 0.2 to 5 s apart, a firewall blocks 2%, and five packets are harmed.

**How it showed.** On 207f277, 2,939 and 6,633 of 176,000 untouched packets were not clean, in two runs. Where we looked, they were `identical_copies` in the pool. Deciding by counts ended that, but had 9,700 to 17,700 of 194,000 as `timing_noise`: from one deed on, no MAC
was read to the capture's end.

**Cause.** Of the second: `Awaited` gives each packet its exit time, and a file's runs are all known early. It took a replayed query for its retry, 0.8 s ahead. The 500 packets between had then been overtaken, and were given up 50 ms later, before they were sent.
Their own sightings were taken for later retries in turn, and so on for ever.

**Fix.** An overtaker cannot have come before it was sent, so the wait counts from then. Our first guess was the reverse, a lost packet that takes its retry's time. Refusing that changed nothing.

**Test.** `tests/bugs/captures/resolver_retries_not_clean.py`.

**Cost.** 4 to 6 of the 194,000 are still not clean, in the captures whose retries are 200 ms apart. A harmed packet may be either of two such copies, so promise 3 asks for that.
