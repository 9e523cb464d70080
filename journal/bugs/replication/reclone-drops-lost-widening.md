# `reclone` dropped a widening whose frame was lost

**Found by** reading the code. After both copies of the frame of a `scope widen` were destroyed, `reclone` succeeded with the narrower scope, and reported nothing.

**Cause.** The rules are a note in the log. A replay that skips the lost frame finds the previous note, and nothing shows that there was a later one.

**Fix.** `scope widen` also writes the rules to `.weir/scope.json`, and the reclone of a damaged leaf adds those that the store lacks. A widening by 0.5.0 has no such copy.

**Cost.** Two fsyncs for each `scope widen`.

**Test.** `reclone::lost_frames::widening_whose_frame_is_lost_survives_the_reclone`.
