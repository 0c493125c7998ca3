# TOOL2: the first mount after an upgrade from 0.2.1 overwrote other data on an added node

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After the upgrade, `add-nodes` and writes of an application came before the first mount. That mount changed about 128,000 of their bytes.

**Cause.** A file system of 0.2.1 has no table of its groups. Its first open stored one with every group that existed then.

**Fix.** The table ends with the last group of each node that has a well-formed inode, or a block or directory record of such an inode. Later groups are adopted like those of
a new node, up to the first that holds data.

The first fix trusted each header that marks a unit and is zero in the 512 bytes before its bitmaps. Other data whose first nonzero byte was at offset 512 to 4,095 of a group
still passed for the file system's, as a review of this journal pointed out.
An independent model-run test of the clients reproduced that (FY13), and so did one of the operator's tools (OY4).

**Cost.** That first open needs every node, and reads all inodes, pointer blocks and directory indexes. The bytes of removed files cannot be told from other data, so a nearly empty file system can lose
free space until `minitx fs format --overwrite`, which keeps its files.

**Tests.** `GrowthTest.AFileSystemWithoutATableLeavesLaterDataAlone`, `GrowthTest.OtherDataThatLooksLikeBitmapsIsNotPartOfAVersion1FileSystem`, `test_data_that_starts_with_zeros_is_not_adopted`.
