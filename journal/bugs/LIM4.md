# LIM4: a node with over 4 GiB of kept results wrote a checkpoint that it could not read

**Found by** an independent model-run test of the documented limits.

**How it showed.** The node served and `status` was healthy. After the next restart every replica reported
"malformed checkpoint manifest: size=4332964590", and the node was lost.

**Cause.** The fixed encoding cut every length to 32 bits without a check. The manifest holds the node's snapshot as one byte string.

**Fix.**

- The manifest's decoder takes the stored size of the snapshot modulo 2^32. The fields after the snapshot are far smaller than 4 GiB, so the size
  of the payload determines the high bits. A snapshot of any size is thus readable, the format is unchanged, and a directory that 0.3.0 wrote opens.
  A catch-up or backup no longer refuses such a manifest.
- Both encoders abort the process rather than write a length that the decoder refuses: 2^32 bytes or elements, or 2^18 structs in a compact sequence.

The other narrowed lengths on the way to a disk or the wire have bounds:

| Length | Bound |
|---|---|
| A record, and a message | 128 MiB, checked where it is appended or sent |
| A batch | 1 MiB, or one record |
| An extent, and a run | Twice the chunk size of 2 MiB |
| Writes and undo items of a commit | One for each item and allocated bit; a `static_assert` compares that with the decoder's limit |
| A frame, and the payload of a mirrored file | 64 bits |

The growth of the kept results is a separate bug: PR6 and LIM5.

**Cost.** One comparison for each encoded length; not measured.

**Tests.** `CodecDeathTest.EncodesNoLengthThatItCannotDecode` and `ManifestTest.DecodesASnapshotOfMoreThan4GiB`.
