# A wide cipher for every processor

**Problem.** Sealing took 145 to 220 ns of a primary's node thread for each `trading` write, and opening about as much of each standby's. The slower EPYC (family 25, model 1) has VAES but no AVX-512,
and intel-ipsec-mb 1.3 uses VAES only with AVX-512. A voter's frame also takes two passes, since it has [a second tag](voters-key.md).

## What Debian 12's libraries do

These are nanoseconds for one warm message with 64 bytes of header, under a 256-bit key. The EPYC was idle, and the cells are the medians of six runs. The worst run was up to 1.7 times slower for every library. The Xeon has AVX-512, and ran once.

| Library and mode | Instructions on the EPYC | EPYC, 128 bytes | 1,400 | 8,900 | Xeon, 128 | 1,400 | 8,900 |
|---|---|---|---|---|---|---|---|
| intel-ipsec-mb 1.3, GCM, as before | 128-bit | 65 | 395 | 2,335 | 68 | 241 | 1,367 |
| OpenSSL 3.0, GCM | 128-bit | 300 | 638 | 2,535 | 316 | 651 | 2,511 |
| OpenSSL 3.0, OCB | 128-bit | 305 | 555 | 1,780 | 332 | 575 | 1,930 |
| OpenSSL 3.0, ChaCha20-Poly1305 | AVX2 | 527 | 1,240 | 4,640 | 918 | 1,657 | 4,535 |
| Nettle 3.8, GCM | 128-bit | 118 | 768 | 4,515 | 288 | 947 | 4,872 |
| Libgcrypt 1.10, GCM | 256-bit AES, 128-bit hash | 122 | 468 | 1,960 | 207 | 898 | 2,589 |
| **Libgcrypt 1.10, OCB** | **256-bit** | 110 | 251 | **843** | 187 | 431 | 1,471 |

| The second tag | EPYC, 128 bytes | 1,400 | 8,900 | Xeon, 128 | 1,400 | 8,900 |
|---|---|---|---|---|---|---|
| **intel-ipsec-mb, GMAC, as before** | 45 | 262 | 1,540 | 58 | 114 | 491 |
| Libgcrypt, GMAC | 93 | 285 | 1,253 | 142 | 390 | 1,480 |
| Libgcrypt, OCB with no body | 99 | 324 | 1,375 | 153 | 493 | 1,906 |

Debian's BoringSSL is Android 13's, and was not installed or timed.

## The choice

No library here has a wide GHASH for that processor, so GCM cannot be fast on it. OCB needs no hash. It is a standard (RFC 7253), needs a unique nonce as GCM does, and has the same bound on what one key may seal.
A test compares it with OpenSSL's at every size. Keys are still made with GCM, which needs only the stack.

The second tag stays with intel-ipsec-mb. Libgcrypt alone would save the EPYC 290 ns a jumbo frame, and cost the Xeon 990. Sealing a second time and keeping only the tag would be fastest, but is unsound: an OCB tag covers just the XOR of the blocks.

So on the EPYC a voter's jumbo frame takes 2.4 µs in place of 3.9, and a plain replica opens one in 0.8 in place of 2.3. **What got slower:** a small frame, by 45 ns on the EPYC and 120 on the Xeon, beside 2 µs for sending it.
On the Xeon a frame of 1,400 bytes takes 190 ns more, and a jumbo frame about 100. Choosing the mode by processor is not possible, since all nodes must open the same frames.
