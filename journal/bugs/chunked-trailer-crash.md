# A long HTTP trailer aborted the process

**Found by:** An independent tester (a model), S3.

**Symptom:** One presigned PUT with a trailer field of 70 KB aborted the gateway. The search for the same
mistake showed that an unauthenticated GET did the same through the metrics server, which every role runs.

**Cause:** Beast's header limit does not cover trailers, and its field container throws at 64 KiB. The fuzzers
started after Beast's parser.

**Fix:** The gateway's `RequestParser` stores fields itself and limits the trailer to 16 KiB. The page server
and client bound their read buffers, which must hold a whole trailer. A text search of the servers for other
throwing calls (`at`, `substr`, `stoi`, `resize`, and Asio and file system calls without an error code), with
a reading of those near a peer's input, found no further one. Catching exceptions per connection was rejected,
because a handler's unwinding could leave pending work with dangling references.

**Cost:** Unmeasured.

**Tests:** `tests/regression/s3/protocol/test_chunked_trailer_crash.py`, `src/gateway/http/request_parser_test.cc`,
`tests/integration/test_s3_write_checks.py`, `fuzz/http_connection_fuzzer.cc`.
