# LATE4, ADM8: a restart with the file of an overlapping `add-managers` gave two leaders

**Found by** independent model-run tests of the managers' fixes and of the operator's tools.

**How it showed.** Two `add-managers` commands wrote the lists A,B,C and A,B,D. A joined the first, and restarted with the second in a partition with D. A and B both led (LATE4). Conversely, no manager led after A was reverted to before two moves and the others were emptied (ADM8).

**Cause.** The fix of [MGR5](MGR5.md) guessed from the number of omitted managers whether a file was later than the stored list. The addresses alone do not show that.

**Fix.** `replace` records each manager's `former_addresses` in the file, after the old list has approved the move or the operator has overridden that. One of several managers takes the file's list only if these lead there from the stored one.

Requiring all members for the first election of a file's list was rejected without a test: A,D,E can all be present while B and C lead.

**What no fix can decide.** In three cases, managers that reach no member of the old list elect a second leader. Each has a run with the same disks, files and messages that needs that leader.

| The operator | In the other run |
|---|---|
| Moves a majority with `replace --accept-data-loss` although it runs behind a partition | That majority is destroyed. |
| Starts copies of the directories at entirely new addresses | The original cluster is gone, and this is its move. |
| Starts a manager on an emptied or reverted directory with a file from before `add-managers` ([KB31](KB31.md)) | `add-managers` never ran. |

**Cost.** An address that is changed in the file without `replace` is ignored, and that manager exits.

**Test.** `ConsensusTest.FileOfAnOverlappingAdditionIsIgnored`, `FileOfALargerAdditionIsIgnored`, `ManagerFromBeforeTwoMovesJoinsTwoEmptyManagers` and `test_stopped_manager_joins_the_list_of_two_later_moves`.
`ManagerListTest` has each of the three cases.

**Outcome.** Fixed after 0.4.0. The runs differ in the replicas' disks once those store the list, and no manager takes a list from the file alone. See [membership-without-overrides.md](../membership-without-overrides.md).
