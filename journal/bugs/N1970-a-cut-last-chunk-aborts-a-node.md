# N1970: an empty chunked body that came in pieces aborted a node

Status: fixed
Class: SECURITY

**Found by.** The fuzzer's target `http`.

**Cause.** Beast 1.74 asserts that it has five bytes whenever it looks at a last chunk again. But it takes `0\r\n` for the start of one, and one more byte makes four.
Assertions are on in a release, and a request is read before its token is checked. A webhook's answer went through the same parser.

**Mend.** No chunked body is shorter than five bytes, so `RequestReader` and the courier wait for five. After an earlier chunk, that chunk's line end makes up the number.

**Test.** `RequestReader.N1970_TheLastChunkMayBeCutAnywhere`. In `IncidentsArePushed`, a webhook cuts its first answer in that way.
