# PD4: root's `fs check` created its temporary files through another user's link

**Found by** an independent model-run test of deployment and security.

**How it showed.** With such a link as `--temporary-directory`, the check created a file in a private directory of root.

**Cause.** `mkostemp`, `mkdtemp` and the remover's `rm -rf` used paths.

**Fix.** Temporary files and directories are created relative to a descriptor of `open_path`. The remover runs inside its directory, and later opens verify that directory's owner.

**Cost.** None.

**Test.** `test_root_creates_no_temporary_file_through_a_link_of_another_user`.
