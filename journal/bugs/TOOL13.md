# TOOL13: `inspect` ignored a damaged membership file

**Found by** an independent model-run test of the operator's commands.

**How it showed.** It called a replica intact although both copies of that file were damaged.

**Cause.** It read only the metadata and the manifest.

**Fix.** It verifies the membership file too, if there is one.

**Cost.** None.

**Test.** `test_inspect_reports_a_damaged_membership_file`.
