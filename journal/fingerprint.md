# Fingerprint

## Problem

Spare replicas are deleted once four parities exist. A parity passes through up to ten hops, and a
skipped fold, a doubled fold, a wrong coefficient or bad memory at any of them gives a parity that is
self-consistent with its own checksums. Reading the stripe back to check it would cost 14 transfers,
against 2 for making it. A CRC cannot do the check, because it does not commute with multiplication in
GF(2^8).

The digest must be linear over GF(2^8), sensitive to position, unchanged by zero padding (blocks have
unequal lengths), computable on a stream of unknown length, and small: there are 600 million records.

## Options

| Option | Why not |
|---|---|
| Evaluate the bytes as a polynomial at points of GF(2^8) | Weights repeat every 255 bytes, so swapping bytes that far apart goes unnoticed. |
| Cut the piece into 32-byte rows and combine them with ISA-L | Each of the 32 lanes is an 8-bit hash of its own: two errors in one lane cancel once in 256. |
| One CRC32C per bit plane | Right properties, but it needs a bit transposition first, which is slow without CPU-specific code. |
| A keyed polynomial over an extension field | Resists an attacker, which mutual TLS already does, and needs a key kept for the life of the data. |
| **The bytes as a polynomial, modulo a sparse binary polynomial of degree 32** | Chosen. |

Only the chosen one was built. It is the bit-plane CRC without the transposition: because the modulus
has binary coefficients, dividing by it needs only XORs of whole bytes, which act on the eight planes at
once.

## Two details

**Speed.** Dividing by P = x^32 + x^7 + x^6 + x^2 + 1 directly moves 25 bytes at a time. But
P(x^64) = P^64 is a multiple of P with the same five terms 64 times further apart, so the bulk is reduced
with XORs of 1,600-byte runs, which the compiler vectorizes, and only the last 2 KiB with strides 8 and 1.

**Padding.** Horner's rule gives the last byte the weight x^0, so appending zeros changes the result.
Multiplying once by x^-length at the end makes a byte's weight depend on its offset only.

## Measured

One core of a busy machine, 128 KiB inputs (`store_benchmark`): fingerprint and CRC32C together
3.1 GB/s, chunk checksums 35 GB/s, a fold into four rows 12 GB/s. The estimate had been 10 GB/s; the four
separate read-modify-write passes in 16-byte vectors are the likely cause. One fused pass would be
faster and harder to read. It was not built, because at the target a node fingerprints 32 MB/s, which is
1% of a core.

## Limits

A random error confined to one bit plane is missed with probability 2^-32; one that touches all planes
independently, 2^-256. The modulus has five terms, so the same error value at five particular offsets is
missed. The tests compare the implementation with a byte-at-a-time transcription of the definition, and
plant the three faults above in real chains.

## One pass

With 40 nodes on a machine the cost did matter. The division by P(x^64) is now a recurrence over a ring of 2 KiB, with five loads and one store for each vector, and the reduction
happens once at the end. [Buffers](buffers.md) has the gain.
