# ycsb-default-locale

**Found by** an independent tester (a model).

**Symptom.** Under the locale `ar_EG`, YCSB scans returned OK with rows missing.

**Cause.** `"%02d".formatted` uses the digits of the default locale, so the scan continued in a partition that does not exist. The manual's `createIndexKey` had the same mistake.

**Fix.** Both pass `Locale.ROOT`. Error Prone's `DefaultLocale` is an error in every module that runs in an application's JVM, and the `sealstore` command sets the root locale
for everything else. No case conversion lacked a locale, which Error Prone already enforced.

**Tests.** `KeyMappingTest`, `DataModellingTest`.
