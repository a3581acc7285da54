# copied-series-has-marker-without-manifest

**Found by** an independent tester (a model) of the operator's tools, in two of two runs.

**How it showed.** A running series was copied as the manual said, manifests first. A generation completed between the two steps, so `verify-backup`, and `restore` without `--position` or `--time`, failed on the copy. No data was lost.

**Cause.** A regression of the fix of [missing-manifest-restores-older-generation](missing-manifest-restores-older-generation.md): the copy had that generation's `completed` but no manifest, which counts as damage.

**Fix.** The manual's procedure copies in the reverse order of writing: `completed`, `manifest`, the other files. The code is unchanged. No released manual had the earlier procedure.

**Test.** The tester's script fails with the earlier order and passes with this one. The repository has no test of the procedure.
