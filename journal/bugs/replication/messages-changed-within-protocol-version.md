# Messages changed within protocol version 3

**Found by** an independent tester (a model).

**How it showed.** `check set` on a leaf of an earlier development build failed with "malformed message".

**Cause.** `Fence` and `Forward` had got fields under the same version.

**Fix.** The version is 4, so such builds refuse each other at the handshake, and say which side to upgrade. No release had version 3.

**Test:** `codec::a_refusal_has_the_bytes_that_protocol_1_reads_and_writes` in weir-sync pins the number.
