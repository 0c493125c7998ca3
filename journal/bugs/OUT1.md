# OUT1: a follower of root linked, and later truncated, any file that its proxy offered

**Found by** an independent model-run check of the assumptions about Linux.

**How it showed.** With the proxy running as the service user, root's followers linked that user's files. By the code, any path would have passed. Root's replicas also kept a robust mutex in memory that this proxy could write (OUT6).

**Cause.** The follower trusted the offer's path, and the proxy's memory.

**Fix.** The path must name a journal beside the data directory. The follower opens the parent and then the file, requires its own user as the owner of both, and links that descriptor. It syncs the link count with `fsync`, which `fdatasync` may omit (OUT4). A replica publishes its tag only to a proxy of its own user or of root.

**Cost.** A replica whose proxy has another unprivileged user needs two round trips for a read. Linking needs `/proc`.

**Test.** `JournalLinkTest.OnlyAJournalBesideTheDirectoryIsLinked`, `LinuxDiskTest.LinksOnlyAFileOfItsUserInADirectoryOfItsUser`, `test_replicas_of_root_share_no_file_and_no_tag_with_the_proxy_of_a_user`.
