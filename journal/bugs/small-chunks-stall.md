# Short chunks crawled on a busy gateway

**Found by:** an independent tester (a model), gateway fixes.

**How it showed:** Beside 2,000 keep-alive clients, 200 KB in chunks of 100 bytes took 111 s.

**Cause:** After [the fix for steady uploads](steady-chunked-upload-cut.md), each chunk took two turns of the event
loop.

**Fix:** Buffered input is parsed eagerly, without waiting.

**Cost:** None.

**Tests:** `HttpServerTest.BufferedChunksNeedNoTurnOfTheEventLoop`.
