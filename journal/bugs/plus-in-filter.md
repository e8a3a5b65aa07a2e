# A plus sign in a filter was read as a space

Found by a model tester of the clients.

**Symptom.** `prefix=phone/+1555` listed nothing, although the same text works in a path.

**Cause.** The query was decoded as a form.

**Fix.** A value with an unencoded slash is decoded like a path. Form encoders write a slash as `%2F`, so their plus sign still is a space; treating every plus sign literally would have emptied their lists.

**Cost.** A client that joins an unencoded `TYPE/` to a form-encoded key must write a space as `%20`, as in a path.

**Test.** `HttpCallTest`.
