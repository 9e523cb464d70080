# The HTTP API accepted an array as a body

**Found by** the seeded test `http::mutation`, which a model wrote. `POST /v1/push` with `[[]]` returned 200, although the OpenAPI document requires an object.

**Cause.** serde's derived parsers also read a struct from an array, with the elements in the order of the fields.

**Fix.** `parse_json` refuses a body that starts with `[`. An inner object can still be written as an array of its fields, which passes the same validation.
Refusing that needs a wrapper around each type, and was left out. The cost was not measured.

**Tests.** `http::mutation` failed before the fix. `http::invalid_input::an_array_is_refused_as_a_body` states the rule.
