# A plus sign in a filter was read as a space

Found by a model tester of the clients.

**Symptom.** `prefix=phone/+1555` listed nothing, although the same text works in a path.

**Cause.** The query was decoded as a form.

**Fix.** A value with an unencoded slash and an unencoded plus sign is refused. A first fix decoded it like a path, but a model tester showed that some form encoders keep the slash, and then got 0 of 6 streams. From level 3, a page's `next` never contains such a value.

**Cost.** A client that leaves `/` unencoded must write `%20` or `%2B`.

**Test.** `HttpCallTest`.
