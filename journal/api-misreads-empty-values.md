# The API misread empty values and `HEAD`

Found by an independent tester of the interfaces. `"dry_run": null` expired backups, `PUT /rate-limit` with `{}` removed the
limit, and `HEAD /health/ready` was always 200.

Cause: Jackson coerced null and empty strings to defaults, and Javalin answers `HEAD` without the route's handler. Likewise
`"ids": null` applied the retention policy, `"includes": null` selected every table, and a rate of 0.5 became no limit.

Fix: `ApiJson` refuses null where the OpenAPI document does not allow it, and coerces no boolean or number.
`bytes_per_second` is required. `HEAD` runs the handler of `GET`, with its token check. Turning off
`ALLOW_COERCION_OF_SCALARS` was not enough: `" "` was still false.

Cost: a client that sends `"true"` or `"1000"` in quotes gets 400.

Test: `ApiServerTest.refusesInvalidRequest` and `answersHeadWithTheStatusOfGet`.
