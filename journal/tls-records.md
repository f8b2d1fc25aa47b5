# TLS records with vector AES

## Problem

AES-GCM was 10 to 16% of archival's CPU time and 27% of a large GET's, and one thread that decrypts and encrypts limited a hop to
0.7 GB/s. Debian 12's OpenSSL 3.0 has no code for VAES. Its record layer also copies each record before encrypting and after decrypting,
keeps 80 KiB for an idle connection, of which a gateway has 2,400, and never updates a key, although RFC 8446 limits one to about 390 GB.

## Options

Encryption of one record, on one core of an AMD EPYC with AVX-512, VAES and GFNI; the median of five runs.

| Library | 16 KiB, s/GB | 4 KiB, s/GB | 128 bytes, ns | Result |
|---|---|---|---|---|
| OpenSSL 3.0.19 (Debian) | 0.361 | 0.414 | 355 | Kept for processors without VAES on AVX-512 |
| libgcrypt 1.10.1 (Debian) | 0.249 | 0.259 | 140 | Too slow |
| **Intel's multi-buffer library 1.3 (Debian)** | **0.076** | 0.081 | 44 | Chosen |
| The same, with the content type as a second part and unaligned output, as TLS needs | 0.080 | 0.091 | 75 | |
| OpenSSL 3.6.5 (conda-forge) | 0.088 | 0.128 | 156 | Not in Debian 12, and etcd's gRPC client links the system's |
| Kernel TLS | Not run | | | The test machine's kernel has no `tls` module. From memory, Debian 12's Linux 6.1 has neither VAES code nor key updates. |
| isa-l_crypto, AWS-LC | Not run | | | Not in Debian 12 |

There were two ways to use the library. An OpenSSL *provider* would keep OpenSSL's record layer, with its copies, its buffers and its
parameter lookups for each record; it was not built. Instead the product does what kernel TLS does: OpenSSL runs the handshake, and `TlsRecords`
continues with the traffic secrets, which OpenSSL gives out through its key log callback. That is about 200 lines of framing, nonces and
key updates. The cipher, the hash and the handshake stay in libraries.

The wire is unchanged. The unit tests run every case against OpenSSL's record layer, on both sides and with both cipher libraries, and the
rolling upgrade from 0.2.1 passes. A sender updates its key after 2^23 records. A process of 0.2.1 follows that, and never updates its own.

An HTTPS client gets the same path if it offers TLS 1.3 with AES-128-GCM and no shorter records. The session tickets have used up
sequence numbers by then, so the handshake counts its records. Other clients stay with OpenSSL.

## Gain

This change alone took archival from 9.2 to 7.3 CPU seconds per GB ([buffers](buffers.md) has the method). With the pooled payloads, an RPC of 100 bytes
between two threads went from 9.2-11.7 to 6.8-7.2 µs of CPU with 32 calls in flight. With one call it went from 142-169 to 124 µs, which is
mostly the two wakeups of a virtual machine. A reader now also waits without first asking a socket that it has just emptied.

## Review

A second reading found no defect in the nonces, the count of session tickets, key updates, length limits or the order of tag and use. A record is decrypted into the caller's buffer before
its tag is checked, but the read then fails, and so does every later one. The tests pass under `qemu-x86_64 -cpu` `core2duo` and `Nehalem` (no AES-NI), `Westmere` (no AVX) and `Haswell`.

`tls_records_fuzzer` has OpenSSL read all that the layer writes, and gives both the same forged and damaged records. In 98,000 inputs under ASan and UBSan the layer never accepted more than OpenSSL.
It is stricter in three ways: padding beyond 2^14 + 1 bytes, as RFC 8446 requires, a `user_canceled` alert, and a key update that is split over records.

## GF(2^8)

Folding 64 KiB that is in the cache, in s/GB:

| | One row | Four rows |
|---|---|---|
| **ISA-L 2.30 (Debian), AVX-512 shuffles** | 0.019 | 0.052 |
| ISA-L 2.32 (conda-forge), GFNI | 0.018 | 0.046 |
| A plain loop of GFNI intrinsics, not unrolled | 0.022 | 0.082 |

The guess that GFNI would matter was wrong: the fold is bound by its loads and stores. The library stays, and the sums were moved into the L1 cache instead.

## What failed

- The multi-buffer library crashed at first. Its header aligns the key schedule only if the macro `LINUX` is defined.
- Version 1.3 has VAES code only for AVX-512, so Zen 3 and recent desktop processors use OpenSSL's.
