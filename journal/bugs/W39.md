# W39: a read-only backup could not be inspected or restored

**Found by** the project's own documentation, which listed it as a limit.

**How it showed.** `inspect` and `restore` failed to open the files of a backup without write permission.

**Cause.** A `Disk` opened every file for writing.

**Fix.** Verification opens the directory with `OpenMode::kReadOnly`.

**Cost.** None.

**Test.** `test_read_only_backup_is_restored`.
