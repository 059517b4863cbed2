# A failed read passed for damage

**Found by** a design review.

**How it showed.** After EIO on both anchors, a node gave up a sound log.

**Cause.** `read_anchor` skipped a block that it could not read, and `replay` had one kind of error.

**Fix.** Either now fails, and the node exits, as after a failed write.

**Cost.** A sector that stays unreadable keeps the node down until an operator gives it an empty folder. The message says when that is safe.

**Test.** `Log.FileThatIsCutShortIsDamagedAndAnUnreadableOneIsNot`, and `test_a_failed_read_is_not_taken_for_damage`.
