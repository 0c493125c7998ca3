# FV5: after a publication, `sendfile` on a mount copied the external file as an empty one

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** A process had a new external file open, and a library client published 64 KiB. For up to 10 s, `FIONREAD` gave 0, and `sendfile` the end of the file in place of `EREMOTE`.

**Cause.** Only the updates of ordinary files checked whether a mount has opened the file, and then sent [change notices](../mount-change-notices.md).

**Fix.** Publications and the truncation of an external file do so too. `free_extents` changes no size, and no page of such a file is cached.

**Cost.** One more compare, and one more read once any mount has opened the file. While one has it open, the call waits for that mount.

**Test.** `TheKernelHasTheSizeAfterAPublication`.
