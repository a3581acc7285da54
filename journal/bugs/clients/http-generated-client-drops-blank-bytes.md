# A generated Java client reads a blank value as absent

**Reports.** http-generated-client-drops-blank-bytes. Found by an independent tester (a model) of the Python client and the HTTP
API.

**Symptom.** A client from OpenAPI Generator 7.14 with `--library native` returns null for an empty value and for a sort key of
one space. The gateway's JSON is correct.

**Cause.** `Bytes` has no type, so the generator wraps optional fields in `JsonNullable`, whose deserializer drops blank strings.

**Fix.** None in the product; this stays open. The manual names the generator's option `openApiNullable=false`, with which the
fields are plain objects.

Five forms of the schema were generated. `nullable: false` and `not: {type: null}` change nothing. A list of types and `anyOf`
create a wrapper class, which breaks callers that pass strings. `allOf` with one empty schema gives a plain `Object` in the native
library, but the default library then calls `Object.validateJsonElement`, which does not exist, and the Python generator logs 36
errors. In a second attempt, `additionalProperties: true`, `x-nullable: false`, empty `properties`, `minLength`, `maxProperties` and an empty `allOf` changed nothing, and
`oneOf` with one empty schema created a wrapper class. Sending blank strings in Base64 would break the documented form of responses.

**Cost.** None.

**Test.** `OpenApiTest.hasNoOptionalValueWithoutType`, expected to fail. It checks the cause in the schema, and does not run the generator. Requiring `value` would change the
documented response for an absent record.
