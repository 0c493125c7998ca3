# LATE4, ADM8: a restart with the file of an overlapping `add-managers` gave two leaders

**Found by** independent model-run tests of the managers' fixes and of the operator's tools.

**How it showed.** Two `add-managers` commands wrote the lists A,B,C and A,B,D. A joined the first, and restarted with the second in a partition with D. A and B both led (LATE4). Conversely, no manager led after A was reverted to before two moves and the others were emptied (ADM8).

**Cause.** The fix of [MGR5](MGR5.md) guessed from the number of omitted managers whether a file was later than the stored list. The addresses alone do not show that.

**Fix.** `replace` records each manager's `former_addresses` in the file, after the old list has approved the move or the operator has overridden that. One of several managers takes the file's list only if these lead there from the stored one.

Requiring all members for the first election of a file's list was rejected without a test: A,D,E can all be present while B and C lead.

Three cases remain, in which no disk that the manager reaches shows the other list to be in use: `replace --accept-data-loss` of managers that still run, copies of the directories at entirely new addresses, and an emptied or reverted directory together with a wrong file ([KB31](KB31.md)).

**Cost.** An address that is changed in the file without `replace` is ignored, and that manager exits.

**Test.** `ConsensusTest.FileOfAnOverlappingAdditionIsIgnored`, `FileOfALargerAdditionIsIgnored`, `ManagerFromBeforeTwoMovesJoinsTwoEmptyManagers` and `test_stopped_manager_takes_two_moves_from_the_file`.
