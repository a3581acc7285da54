# upgrade-unlisted-java-changes

**Found by** an independent tester (a model) of the clients, who compiled programs of 0.2.0 against the newest code.

**Symptom.** Three programs that followed the released manual broke, and the changelog had no step for them: a record pattern of `IdempotencyKey`, an own implementation of `AsyncTransaction`,
and a `PER_CLASS` test that used the test kit's instance field in `@BeforeAll`. Each fails at compile time or with a clear exception.

**Cause.** Fixes changed these types and the extension, and the changelog was written from their authors' notes instead of from a comparison of the two APIs.

**Fix.** The changelog has the steps. The changes stay, because users gain from each: a repeat is recognized, a deletion cannot apply late, and tests do not share a store by accident.
A comparison of `javap -public` for the exported packages of both versions shows no other incompatible change.

**Test.** None, because no code changed.
