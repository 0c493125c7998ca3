# Extended attributes

## The problem

`rsync -aX` and `cp --preserve=xattr` failed on the mount. The inode's 256 bytes have no field that is free for every type.
The alternatives below were rejected on paper.

## Where the inode points to them

| Option | Verdict |
|---|---|
| The upper half of `block_count`, as in commit 291d3cb | It has since become the [update count](filesystem-update-counts.md). |
| A direct block pointer | Every stored file of 17 or more blocks would need a migration. |
| **Four bytes that depend on the type** | They are zero, or marked as invalid, in every stored inode. One function knows their offset. |

Freeing an inode has to compare those bytes, which is one more item. Counting the attributes in `block_count`, which is compared in any case,
would have saved that for empty files only, and would have shown 4 KiB in `du` for a record of 64 bytes.

## One string

All attributes of an inode are one string, in up to 8 cells or else in blocks. A list of records would make a lookup cost one round trip per attribute on a cold
client. The price is that an update of a string in blocks reads it first: 2 exchanges with 100 attributes of 32 bytes, and 1 with 10.

## In the mount

`security.*` and `system.*` are refused without an exchange. The kernel asks for `security.capability` before truncations, and `ls -l` for
`security.selinux`.

The kernel can check a call against permissions that another mount has changed, as in [MNT3](bugs/MNT3.md). So the minitransaction that reads or
changes a `user.` attribute also compares the mode and the owner.
