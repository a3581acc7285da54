# A generated Java client reads a blank value as absent

**Reports.** http-generated-client-drops-blank-bytes. Found by an independent tester (a model) of the Python client and the HTTP
API.

**Symptom.** A client from OpenAPI Generator 7.14 with `--library native` returned null for an empty value and for a sort key of
one space. The gateway's JSON is correct.

**Cause.** `Bytes` has no type, so the generator wrapped optional fields in `JsonNullable`, whose deserializer drops blank strings.

**Fix.** Each optional property refers to `Bytes` through `allOf`, beside `x-nullable: false`. The generator applies that extension last only for a property with one `allOf` entry.
The `native` client, with default options, now returns `""`, `" "`, a Base64 object and an absent value as they were sent. The default Java library and the Python client still compile.

**What failed.** Two earlier attempts changed the schema `Bytes` itself. `nullable`, `x-nullable`, `not`, `additionalProperties`, `properties`, `minLength` and `maxProperties` changed nothing there. A list of types, `anyOf` and `oneOf`
created a wrapper class, and `allOf` broke the default library. On the property, `x-nullable` beside `$ref` and `nullable` beside `allOf` have no effect.

**Cost.** None. The wire format is the same.

**Test.** `OpenApiTest.declaresOptionalBytesNotNullable` checks the form of every such property. It does not run the generator. It replaces an expected failure that demanded a type or a required `value`, both of which would change the API.
